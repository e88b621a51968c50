# Bug 1039 (open): a new term without the file of withdrawn keys drops a revocation

- **Found by** an independent test of the fix of [bug 1030](bug_1030_missing_withdrawn_keys.md), by a model.
- **Symptom.** The active coordinator enforces a mirrored revocation that its member file lacks, while the other is down. It loses the file, and starts a new term in the same process. It serves the revoked key, and overwrites the other's copy when that one returns.
- **Cause.** `StartServices` applies only the file, not the keys that the process has enforced, and then writes an intact file without them.
- **No fix was tried.** `StartServices` could merge those keys.
- **Test.** `restarts_without_withdrawn_keys.new_term_without_file`, an expected failure.
