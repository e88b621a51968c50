# Bug 667: a standby with a restored disk was elected

- **Found by** an independent test of failover, by a model.
- **Symptom.** After all nodes had stopped together, a passive coordinator with a backup of the same term won, and its mirror overwrote the intact egress ledger.
- **Cause.** The voters' record named roles. Nothing tied `is_mirror_current` to a disk's content.
- **Fix.** Each disk stores the version of its last write, and an older one does not serve: see [disk_versions.md](../disk_versions.md).
- **Tests.** `standby_disks.restored_passive_coordinator`, `DiskStateTest.*`, `MirrorTest.OnlyADiskThatLacksAWriteIsOlder` and `coordinator_disks.pml`.
- **Cost.** One more sync for each mirrored write, at each coordinator. One that has seen a newer disk waits for its node.
