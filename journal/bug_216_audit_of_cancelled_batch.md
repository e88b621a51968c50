# Bug 216: after an organization's restore, `audit` omits a cancelled batch (open)

- **Found by** an independent test of the fixes to keys and deliveries, by a model.
- **Symptom.** 1.4 MB of keys had left for a batch that was then cancelled. After all of the owner's nodes were restored from a backup, `audit` listed nothing and exited with 0.
- **Cause.** Bug 126's fix detects a restored ledger by the batches with a committed output that it lacks. A cancelled batch may never have started at that owner, so its absence proves nothing.
- **Fix.** Not attempted yet.
- **Test.** `restored_organization.audit_of_cancelled_batch_after_restore`, which is expected to fail.
