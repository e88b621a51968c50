# Bug 723: a standby party that a vote named replaced nobody after one disk loss

- **Found by** an independent test of failover, by a model.
- **Symptom.** The sequencer was lost, and another party's coordinator started with an empty disk. The log stalled for good.
- **Cause.** That coordinator ran its file's policy, which has no standby party, and only the sequencer served the log before a replacement.
- **Fix.** In a federation with a standby party, the parties serve their committed prefix to a coordinator whose log is stalled. It then adopts the due policy although its log is not ready. It still counts as restarted.
- **Tests.** `standby_party.named_by_vote_and_one_lost_disk`.
- **Cost.** None that was measured.
