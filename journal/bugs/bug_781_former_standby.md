# Bug 781: a former standby wins against a coordinator that ran alone (open in part)

- **Found by** an independent test of the election's fixes, by a model.
- **Symptom.** The standby was removed, the coordinator's disk was restored or replaced, and the standby was added again with its old state. That state won. After a restore, the newer ledger lines were erased too.
- **Cause.** A start without voters raised the disk's own term by one, or did nothing on an empty disk, and later lines counted as unmirrored.
- **Fix.** Such a start raises the term to the Unix time, and no line after it is dropped. The steps that remove a standby delete its state.
- **Open.** A replaced disk has no `state_version`, so the old standby still wins. The ledgers are merged, and the rest is recovered as after a restored disk.
- **Tests.** `standby_damage.former_standby_loses_against_restored_disk`; `former_standby_loses_against_replaced_disk` is expected to fail.
- **Cost.** Terms have ten digits after such a standby is added again.
