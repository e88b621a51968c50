# Bug 259: a failed and purged query showed as released after the recipient lost its disk

- **Found by** a review of the fix of bug 129, by a model.
- **Symptom.** `status` said `released` for a query that had failed on its data.
- **Cause.** A missing failure file meant a release. The shares are purged, and nobody else may know of the failure.
- **Fix.** The recipient stores a file for either outcome. Without one, the state is `purged`.
- **Rejected.** An encrypted outcome in the purge record would make the log depend on private data.
- **Tests.** `ledger_rollbacks.purged_failure_after_lost_disk`.
- **Cost.** One small synced file per answer, and a new state, which batches that an earlier release purged have too.
