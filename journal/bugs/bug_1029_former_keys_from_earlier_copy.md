# Bug 1029: the repair of former_member_keys/ from an earlier copy readmits a retired CA

- **Found by** an independent test of the fix of [bug 1011](bug_1011_repair_readmits_revoked_key.md), by a model.
- **Symptom.** The standby was down while a former recipient's CA was retired, and the active coordinator's `former_member_keys/NAME.value` was then corrupted. `doctor` passed, and after a takeover that CA read the log.
- **Cause.** The mirror repaired the file from the earlier copy, and restored the enforced keys only in `withdrawn_keys/`.
- **Fix.** `FormerRecipients` reports the keys that it enforces to the mirror, whose `RestoreWithdrawnKeys` covers both directories.
- **Tests.** `lost_withdrawn_keys.corrupt_former_member_file`.
