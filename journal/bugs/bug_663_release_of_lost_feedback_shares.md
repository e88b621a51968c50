# Bug 663: a report was released although two parties had lost its uncommitted shares

**Found by** two independent tests (failover, request history), by a model. While one party could not store its output, the other two lost a worker each. The report was then `released`, and no part could be fetched.

**Cause.** A confirmation was withdrawn only if the coordinator's own file was missing after a restart. The repair and `doctor` visited only committed outputs, and the runtime delivered each attempt once. Output shares that a running coordinator lost had the same defect.

**Fix.** Every 2 s, and in `doctor`, a party checks all shares that it has confirmed for an uncommitted output. If any has no intact copy, it withdraws the confirmation, and `RuntimeCoordinator::RepeatDelivery` stores the output again. `doctor` fails until the log has the withdrawal. A withdrawal needs the log, so after an outage the last party's confirmation could still overtake it. A confirmation that is over 2 s late therefore first has this party, and each that has confirmed, look for its shares. Proceeding without an unreachable party failed: the record then committed as soon as that party returned. A repair from the other parties was rejected: no share may leave before the commit.

**Tests.** `share_repair.feedback_shares_lost_before_commit`, `share_repair.output_shares_lost_before_commit`, `share_repair.shares_lost_while_log_is_stalled`.

**Cost.** While an output waits for a late party, the others read their output shares and list their partitions every 2 s. A late confirmation takes one more round trip, and waits for the links to the other parties' coordinators. The log's format is unchanged.
