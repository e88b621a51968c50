# Bug 825: a count minus the sum of a flag marked a single row

- **Found by** an independent test of the core, by a model.
- **Symptom.** `GROUP BY bank, score HAVING count(*) > sum(is_performing)` gave the labels of the only defaulted loan, under default terms.
- **Cause.** The guard tested the differences of summed columns from each other and from 0, but not from a constant, which a count supplies.
- **Fix.** Beside a count or in an average, a summed column with at most 256 values has a cell for the rows in which it is not 1, and for those in which it is not at either end of its declared domain or range.
- **Rejected.** Making the constant 1 a fifth term of the signed sums: four sums and a count would have 121 cells, and be detail. Making `x = 1` a condition of the counts: one row with the value 1 among many other values would withhold the answer.
- **What remains.** An undeclared value that all other rows have, such as 100, is knowledge of the recipient, which [the claim](../guard_allow_list.md#what-the-claim-leaves-out) leaves out.
- **Cost.** Up to three more cells per such column, or six if it is nullable.
- **Test.** `guarded_declared_keys.integer_flag_marks_single_row`.
