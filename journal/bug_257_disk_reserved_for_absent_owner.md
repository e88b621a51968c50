# Bug 257: batches of an absent owner kept other owners' batches from the checkpoint disk

- **Found by** an independent test of command histories under faults, by a model.
- **Symptom.** A batch that needed 2% of the disk waited behind seven that could not start.
- **Cause.** Every earlier batch reserved its share, whatever it waited for.
- **Fix.** Batches that only other owners' batches are in the way of share a reserve of 30% of the limit, which the quarter of the disk beyond that limit holds.
- **Rejected.** Ignoring a stalled batch's share: it may have written its checkpoints, or resume at any time, and both batches would then wait on a full disk for good.
- **Tests.** `BatchQueueTest.BatchesOfOtherOwnersLeaveAReserveOfTheDisk`.
- **Cost.** Checkpoints can take 97.5% of the free space instead of 75%. A larger batch that does not fit beside the earlier ones still waits for their end or cancellation.
- **Open.** A batch that exceeds the reserve still waits behind an absent owner's. `checkpoint_reservations.large_batch_behind_absent_owner` is expected to fail.
