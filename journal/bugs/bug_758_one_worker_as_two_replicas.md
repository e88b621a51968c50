# Bug 758: one worker counted as two replicas

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** The `advertised_address` of worker2 reached worker1. A delivery was confirmed with one copy, and `doctor` reported two verified replicas.
- **Cause.** A connection verifies only its peer's organization, and each response was labelled with the name that was meant.
- **Fix.** The coordinator asks for the node's name before it counts an inventory or stores replicas at an address. A delivery and `doctor` name the conflict.
- **Tests.** `worker_addresses.two_workers_with_one_address`.
- **Cost.** One more call for each inventory.
