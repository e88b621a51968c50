# Bug 259: a failed and purged query showed as released after the recipient lost its disk

- **Found by** a review of the fix of bug 129, by a model.
- **Symptom.** `status` said `released` for a query that had failed on its data.
- **Cause.** The coordinator's file was the only record of the failure. The shares are purged, and no other organization may know of it.
- **Fix.** The recipient's workers keep copies, from which the coordinator restores it. **Still open** if all of its nodes lose their disks, or until a worker with a copy runs.
- **Rejected.** A new state `purged` for an unknown outcome was landed and undone: it changed the state of released queries after a lost disk or an upgrade. An encrypted outcome in the purge record would make the log depend on private data.
- **Tests.** `ledger_rollbacks.purged_failure_after_lost_disk`; `purged_failure_after_loss_of_all_disks` is expected to fail.
- **Cost.** Once a batch is purged, a coordinator waits 1 s for its workers at its start, and a recipient calls each every 5 s.
