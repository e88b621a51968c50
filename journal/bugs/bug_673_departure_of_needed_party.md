# Bug 673: a policy change discarded an answer that waited for the replaced party

**Found by** an independent test of documented limits, by a model. Once the policy without the replaced party was adopted, the answer was reported as lost, although that party returned intact.

**Cause.** The vote did not consult the outputs, and the repair used the replaced party only while it was a member.

**Fix.** Each computing party votes for that departure only once it has its own shares of all earlier outputs and feedback partitions. The refusal names the batch and both remedies: start the replaced party, or purge the batch. `purge` now accepts an output that waits for such a node, since otherwise a party that never returns could never leave. Replaced federation files need no vote; an answer then keeps waiting, and says that the party must join again.

**Tests.** `kept_outputs.departure_with_waiting_answer`, `kept_outputs.departure_with_waiting_part`, `kept_outputs.departure_after_purge`. They delete the survivor's replicas too: since bug 665, the loss of its coordinator's disk alone makes no answer wait.

**Cost.** That one vote reads the party's earlier output shares.
