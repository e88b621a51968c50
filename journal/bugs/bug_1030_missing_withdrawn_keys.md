# Bug 1030: a missing file of withdrawn keys at the active coordinator deletes the passive one's copy, and doctor ignores that copy

- **Found by** an independent test of the fix of [bug 1011](bug_1011_repair_readmits_revoked_key.md), by a model.
- **Symptom.** The active coordinator lost `withdrawn_keys/NAME.value`. A passive one with an earlier member file then served the revoked key after its takeover. If its copy was damaged, `doctor` passed and the takeover failed.
- **Cause.** The initial copy mirrored the missing file as a removal, and `doctor` listed only the active coordinator's files.
- **Fix.** The initial copy treats a missing file of withdrawn keys as a damaged one: `RestoreWithdrawnKeys` gives both disks the union of the enforced keys and the passive coordinator's intact copy. `doctor` also compares the files that only the passive one has.
- **Cost.** Deleting the file only at the active coordinator no longer deletes the other copy. The documented undo, which stops both and deletes both, is unchanged.
- **Remainders.** A start cannot tell a lost file from an undone revocation: bugs 1038 to 1040.
- **Tests.** `lost_withdrawn_keys.missing_file`, `lost_withdrawn_keys.missing_file_with_current_mirror`, `lost_withdrawn_keys.corrupt_passive_only_file`.
