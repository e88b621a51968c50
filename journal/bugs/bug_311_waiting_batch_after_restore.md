# Bug 311: a waiting batch failed after a restore from before a compaction

- **Found by** an independent test of the fix of bug 284, by a model.
- **Symptom.** The batch failed with "lost all replicas". Seconds later a new batch read the same snapshot.
- **Cause.** The log rejected a change of segments under an unfinished batch, because its attempts must read one row order.
- **Fix.** The IDs of an owner's compactions, which the log has, are part of the lineage of a batch's tasks. So those that read the other order run again, and the log accepts a return to the first list under a batch. The coordinator proposes that only if its process cannot have started a batch with the compacted list.
- **Limit.** If only the workers are restored, the coordinator still has that list. The batch then failed, until [bug 816](bug_816_batch_after_restore_of_workers.md).
- **Tests.** `waiting_batch_after_restore.*`, `RecoveryTest.InputsOfAnotherSegmentListAreSuppliedAgain`.
- **Cost.** One field in the `compaction` record, and one in the reports to the leader.
