# Bug 837: a coordinator whose disk had failed kept its term

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** Every operation on the active coordinator's file system returned EIO. Batches stalled until the process was killed, although the mirror was current.
- **Cause.** A renewal of the lease writes nothing, and only a failed start ended a term.
- **Fix.** Each second, the active coordinator opens and syncs its ledger. After an error of the device or the file system it resigns, if the other coordinator is eligible. The probe needs no space, so a full disk still causes no takeover.
- **Test.** `standby_damage.takeover_after_disk_failure`.
- **Limit.** A device whose calls block, or that fails only for other files, is not detected.
- **Cost.** One sync each second at the active coordinator.
