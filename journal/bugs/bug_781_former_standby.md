# Bug 781: a former standby won against a coordinator that ran alone

- **Found by** an independent test of the election's fixes, by a model.
- **Symptom.** The standby was removed, the coordinator's disk was restored or replaced, and the standby was added again with its old state. That state won. After a restore, the newer ledger lines were erased too.
- **Cause.** A start without voters raised the disk's own term by one, or did nothing on an empty disk, and later lines counted as unmirrored. Also, the witness kept its last exclusion, so a standby that was active at its removal served again without reading the coordinator's disk.
- **Failed attempt.** Raising the term to the Unix time only on a disk that has a `state_version` missed the replaced disk, which has no trace of a standby.
- **Fix.** A coordinator without voters stores the Unix time as its term at each start, and no ledger line after it is dropped. An empty disk gets its first term only after its recovery, so that one which has never served does not win. A worker that starts without voters deletes its voter state, so it must read both coordinators before it votes again.
- **Tests.** `standby_damage.former_standby_loses_against_restored_disk`, `former_standby_loses_against_replaced_disk` and `former_standby_does_not_serve_with_witness`.
- **Cost.** Two small files at each coordinator. Terms have ten digits once a standby is added to a coordinator that has run alone. The order of the two disks then depends on the clock: it must not be behind the time at which the standby was first added.
