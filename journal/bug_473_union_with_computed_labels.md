# Bug 473: a union under a rule lost the other table's groups

**Found by** an independent test of the latest fixes, by a model. **Partly fixed.** Loans that a CASE labelled, united with deposits and joined with a register, gave no deposit group. The fix of bug 194 caused it.

**Cause.** If a condition reads the rule's column, a group without contributors can show one customer's absence. It was released only if one constant separated it from the table's rows.

**Fix.** Any set of up to 64 constants does: the branches of a CASE, and functions of them (`ListConstants`).

**Open.** If a column of the table is the label, such groups are still missing. The query's text is the same as that of bug 194's leak, in which a label names one customer.
Counting the other table's customers per group on shares would tell them apart; it was not implemented. A further constant key, such as `'loan' AS source`, keeps the groups.

**Tests.** `union_with_computed_labels.*`, of which `label_from_column` is expected to fail.

**Cost.** One comparison per group and constant; not measured.
