# Bug 1038 (open): a takeover without the file of withdrawn keys serves a revoked key

- **Found by** an independent test of the fix of [bug 1030](bug_1030_missing_withdrawn_keys.md), by a model.
- **Symptom.** The passive coordinator loses `withdrawn_keys/NAME.value`, and takes over with a member file that lacks the revocation, before any `doctor`. It serves the revoked key. If its member file lists an earlier revocation, it also overwrites the other coordinator's intact copy.
- **Cause.** A start reads a missing file as no keys, since that is also how a revocation is undone.
- **No fix was tried.** An undo would have to leave a record, so that a missing file can count as damaged. Bugs 1039 and 1040 have the same cause.
- **Test.** `restarts_without_withdrawn_keys.takeover_without_file`, an expected failure.
