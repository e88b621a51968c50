# Bug 663: a report was released although two parties had lost its uncommitted shares

**Found by** two independent tests (failover, request history), by a model. While one party could not store its output, the other two lost a worker each. The report was then `released`, and no part could be fetched.

**Cause.** A confirmation was withdrawn only if the coordinator's own file was missing after a restart. The repair and `doctor` visited only committed outputs, and the runtime delivered each attempt once. Output shares that a running coordinator lost had the same defect.

**Fix.** Every 2 s, and in `doctor`, a party checks all shares that it has confirmed for an uncommitted output. If any has no intact copy, it withdraws the confirmation, and `RuntimeCoordinator::RepeatDelivery` stores the output again. `doctor` fails until the log has the withdrawal. A repair from the other parties was rejected: no share may leave before the commit.

**Tests.** `share_repair.feedback_shares_lost_before_commit`, `share_repair.output_shares_lost_before_commit`.

**Cost.** While an output waits for a late party, the others read their output shares and list their partitions every 2 s. The log's format is unchanged.
