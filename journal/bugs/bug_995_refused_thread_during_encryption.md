# Bug 995: a node exited if a thread was refused while it encrypted its files

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** At the first start after `set-key`, under a shortage of threads, a node exited with 3 instead of repeating its start. Nothing was lost.
- **Cause.** The encryption of the stored files ran outside of the loop that repeats a start, as the heartbeats did in bug 973.
- **Fix.** It runs in that loop too, and continues with the files that are still plaintext. No other step of a start creates a thread outside of it.
- **Test.** `failed_starts.refused_thread_during_encryption`.
- **Cost.** None.
