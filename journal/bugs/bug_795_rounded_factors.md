# Bug 795: rounded quotients split a sum of two rows

- **Found by** an independent test of the guard's allow-list, by a model.
- **Symptom.** Sums of `amount / 3`, `amount / 5`, ... from a subquery determined both amounts of a group of two.
- **Cause.** Each quotient is rounded per row, and a column could have any number of factors.
- **Fix.** Two different DOUBLE factors of one column are detail.
- **Rejected.** Permitting factors only inside the call: it would rest on which arguments later passes sum exactly.
- **Tests.** `guarded_cells.rounded_factors_split_sum`.
- **Cost.** Such a query must scale the sum instead. Bytes were not measured.
