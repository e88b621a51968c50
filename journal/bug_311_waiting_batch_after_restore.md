# Bug 311: a waiting batch fails after a restore from before a compaction

- **Status.** Open.
- **Found by** an independent test of the fix of bug 284, by a model.
- **Symptom.** The batch fails with "lost all replicas". Seconds later a new batch reads the same snapshot.
- **Cause.** The log rejects a change of segments under an unfinished batch, because its attempts must read one row order. A restored owner cannot tell whether it has already supplied that batch.
- **Considered.** Reverting regardless could mix two row orders in one answer. A fix needs the segment list's ID in the lineage of the batch's tasks, which was not attempted.
- **Workaround.** Wait until the owner's `doctor` passes, and submit the batch under a new ID.
- **Test.** `waiting_batch_after_restore.waiting_batch_after_compaction`, expected to fail.
