# Bug 1025: consistent ties of a shared order can make the plan share every row (open)

- **Found by** an independent test of the fixes of ties, by a model.
- **Symptom.** Some reports with several readers of one ordered CTE plan hundreds of GB or are refused, where release 0.3.0 plans kB but can break the ties inconsistently. Bug 990 has the figures. Since the fix of bug 1023, this includes a top 10 with `row_number() OVER ()` beside another `LIMIT` of its order: 513 MB instead of 538 kB on 400,000 rows.
- **Cause.** Calls of different columns need all of them as keys, which are too wide for the owners' local `min`. An order that the answer follows, also through a `LIMIT`, gets a `row_number()` of all rows on shares.
- **Not attempted.** Selecting each owner's first rows before they are shared. Leaving the ties unbroken if all readers read only the sort keys. Columns as keys are no alternative for an answer, which must not be sorted by a column that it omits.
- **Remedy.** Select the first or last row with `ORDER BY ... LIMIT 1` instead of a call. Give such a window its own `ORDER BY`. A unique key in the order avoids the `row_number()`, but `first` and `last` then share every row, as in release 0.3.0.
- **Tests.** `shared_order_costs.top_rows_and_last_row` and `.numbered_top_rows_and_other_limit` are expected to fail.
