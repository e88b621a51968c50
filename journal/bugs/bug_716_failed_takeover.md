# Bug 716: a takeover that could not start disqualified the intact coordinator

- **Found by** an independent test of failover, by a model.
- **Symptom.** Another process had the standby's port. The standby won each election and failed, while the intact coordinator stayed passive.
- **Cause.** A term's first record said that the mirror was not current, and only running services could change that.
- **Fix.** The first record keeps `is_mirror_current` until the first write. After a failed start, the holder brings the other disk up to date without its services, resigns, and lets the other go first.
- **Tests.** `standby_disks.takeover_that_cannot_start`; the first record is in `coordinator_failover.pml` and `voter_recovery.pml`.
- **Cost.** One more record at the voters in each term.
