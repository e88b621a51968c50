# Bug 790: `count(column)` formed no cell

- **Found by** an independent test of the guard's allow-list, by a model.
- **Symptom.** `GROUP BY bank, score HAVING count(defaulted) = 1` gave the labels of the only defaulted loan.
- **Cause.** Where a stored column is NULL was not taken for a condition.
- **Fix.** For the guard, a count of a nullable column has the condition `IS NOT NULL`.
- **Tests.** `guarded_cells.count_of_column_marks_single_row`.
- **Cost.** `count(*), count(x)` is withheld if one row of a group has no `x`. Bytes were not measured.
