# Bug 1040 (open): a passive coordinator's backup reinstates an undone revocation

- **Found by** an independent test of the fix of [bug 1030](bug_1030_missing_withdrawn_keys.md), by a model.
- **Symptom.** After a revocation is undone, the passive coordinator is restored from an earlier backup. The file returns at both, and the key is refused, at once or after the next takeover, although `doctor` passes.
- **Cause.** The fix of bug 1030 restores a file that only the passive coordinator has, and an undo leaves no record.
- **No fix was tried.** That fix stays, since its bug admitted a revoked key, and this one only refuses a valid key.
- **Test.** `restarts_without_withdrawn_keys.passive_backup_after_undone_revocation`, an expected failure.
