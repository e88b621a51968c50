# Bug 973: a worker exited if its first thread was refused

- **Found by** the project's test suite, after the fix of [bug 915](bug_915_party_replaced_during_encryption.md).
- **Symptom.** Under a shortage of threads, a starting worker exited with 3 instead of repeating its start.
- **Cause.** The thread that sends heartbeats during encryption started outside of the loop that repeats a start.
- **Fix.** It starts in that loop too.
- **Test.** `failed_starts.refused_thread_of_worker`.
- **Cost.** None.
