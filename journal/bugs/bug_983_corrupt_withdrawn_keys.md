# Bug 983: a corrupt `withdrawn_keys` file readmitted a revoked key

- **Found by** a review of the fix of [bug 920](bug_920_revocation_after_takeover.md), by a model.
- **Symptom.** The standby coordinator had an earlier member file, and a corrupt copy of `withdrawn_keys/NAME.value`. After a takeover it served the revoked key.
- **Cause.** A corrupt or unreadable file counted as missing. The same held for `former_member_keys/`.
- **Fix.** The services do not start with such a file, so the coordinator hands over its term, and the mirror repairs the file. A former recipient whose file is damaged is excluded until the next start.
- **Test.** `standby_checks.revocation_outlasts_corrupt_file`.
- **Cost.** If the other coordinator is down too, the organization waits until it returns, or until the operator deletes the file.
- **Limit.** The voter's port skips a damaged file, since the repair passes through it. It enforces the file's revocations about a second after the repair.
