# Bug 668: an active coordinator with an empty disk erased the passive one's state

- **Found by** an independent test of failover, by a model.
- **Symptom.** The passive coordinator was down briefly, and the active one restarted with an empty disk. It then deleted the only ledger, output shares and answers.
- **Cause.** The holder of the last term was eligible whatever its disk held, and a mirror that was not current never.
- **Fix.** A holder with the older disk declares the mirror current and resigns: see [disk_versions.md](../disk_versions.md).
- **Failed attempts.** The first version mirrored to an excluded voter. Spin showed that a backup from within that exclusion then starts without comparing versions.
- **Tests.** `standby_disks.empty_active_coordinator`, `restored_active_coordinator` and `mirror_of_previous_release`.
- **Cost.** That start takes one more election, and so one more lease of 4 s.
