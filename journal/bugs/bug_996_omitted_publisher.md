# Bug 996: a batch waited for its omitted owner as the publisher of a large public table

- **Found by** an independent test of the operator's tools, by a model. 0.3.0 has it too.
- **Symptom.** An owner that is no computing party publishes a table of over 4,096 rows, delivers, and goes down. A batch that joins the table above a secret operator omitted that owner, and then waited for its coordinator.
- **Cause.** The plan named the publisher as the only supplier of the table's shares, as in [bug 724](bug_724_replaced_publisher.md). Only the publisher served missing segments.
- **Fix.** A computing party supplies the shares of an absent publisher, preferably one that owns a table and so has a copy. While such a batch is unfinished, missing segments also come from the other organizations. This also holds for `run --without`.
- **Other roles.** An absent owner builds no index ([bug 602](bug_602_absent_owner_builds_index.md)). After a change of the policy, a submission still waits until the publisher has carried its table over. A batch also waits while no running organization has a segment.
- **Cost.** During such a batch, computing parties that own no table store a copy.
- **Tests.** `omitted_publisher.party_supplies_own_copy` and `party_copies_from_other_owner`; `run_without_running_publisher` is a control.
