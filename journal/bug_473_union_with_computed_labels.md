# Bug 473: a union under a rule lost the other table's groups

**Found by** an independent test of the latest fixes, by a model. **Partly fixed.** Loans that a CASE labelled, united with deposits and joined with a register, gave no deposit group. The fix of bug 194 caused it.

**Cause.** If a condition reads the rule's column, a group without contributors can show one customer's absence. It was released only if one constant separated it from the table's rows.

**Fix.** Any set of up to 64 constants does: the branches of a CASE, and functions of them (`ListConstants`).
The group is also released if the other inputs give it `min_count` values of the column that is united with the rule's.

**Open.** If the join lies below the union, the union omits the rule's column, and a column is the label, such groups are still missing. Nothing then names the other table's customers, and the text is that of bug 194's leak.
Selecting the customer in both inputs, or a constant key such as `'loan' AS source`, keeps the groups.

**Tests.** `union_with_computed_labels.*`, of which `union_without_contributor_column` is expected to fail.

**Cost.** The rule's grouping of such a union has one more key column; not measured. A query that repeats the other table's customers in each group can again show that one customer is absent (bug 194).
