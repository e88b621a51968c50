# Bug 665: one lost disk at each of two parties lost a released part or answer

**Found by** an independent test of failover, by a model; the README stated it as a limit. The log and the snapshots survived the same two faults.

**Cause.** Each party kept one copy of each share: output shares at the coordinator, a feedback partition at the worker that had computed it.

**Fix.** `ShareReplicas` stores both on `replica_count` workers before the party confirms the output, placed as segments are. If fewer workers can store, the release proceeds, and the background repair adds the rest; it also replicates the shares of earlier releases. A coordinator that lacks output shares asks the other parties first, and then its workers. It reports a loss only once every worker that is not retired has answered. Until then the output waits and delays nothing else, so that `retire-worker` still works.

Counting the coordinator as one of the replicas was rejected: a party with one worker would then still lose its shares with one disk.

**Tests.** `share_repair.one_lost_worker_at_each_party`, `share_repair.two_lost_coordinators`, `share_repair.purge_removes_replicas`, `share_repair.shares_of_release`. `RecoveryTest.SharesLostAtTwoPartiesFailTheFetchButNotTheFederation` and `test_answer_that_a_survivor_lacks_waits_for_the_replaced_party` now also delete the workers' replicas, to reach the loss that they test.

**Cost.** With the default `replica_count` of 2, feedback shares take twice the disk space, and output shares three times. Each release waits for one more sync, at the workers. Replicas that were added during a worker's outage stay until the purge, as those of segments do.
