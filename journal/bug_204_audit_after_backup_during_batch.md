# Bug 204: after a coordinator's restore from a backup taken during a batch, `audit` omits that batch's later egress and exits with 0

- **Status.** Open.
- **Found by** the fix of bug 126, by a model, as that fix's remainder.
- **Symptom.** The output shares that `audit ID` listed before the restore are missing, without a warning.
- **Cause.** The coordinator's ledger notes only the start of each batch, and the backup has that line.
- **Workaround.** Take a coordinator's backup while no batch runs.
- **Test.** `audit_completeness.audit_after_restore_of_backup_during_batch`, expected to fail.
