# Bug 717: one corrupt encrypted file disabled the standby

- **Found by** an independent test of failover, by a model.
- **Symptom.** `doctor` said for good that the standby lacked the current state, since a file did not match its authentication tag.
- **Cause.** The error of one file ended each session of the mirror.
- **Fix.** The file is repaired from the mirror. If neither copy is intact, the mirror gets an empty file, which also counts as corrupt.
- **Tests.** `standby_disks.corrupt_encrypted_files`.
- **Cost.** A repaired value may be as old as the mirror.
