# Bug 1027: nth_value with a column as its index ignores an answer table's order among ties

- **Found by** an independent test of the fixes of ties, by a model.
- **Symptom.** `nth_value(loan, grade + 1) OVER (ORDER BY grade)` on 300 rows gave 55 instead of 295. Release 0.3.0 has it.
- **Cause.** The fix of bug 991 reads the result of the outermost peer of a `RANGE` frame. It omitted this call, whose peers have different results.
- **Fix.** The call gets its own `ORDER BY`: the window's keys, then the table's order.
- **Cost.** DuckDB sorts each partition once more. Not measured.
- **Tests.** `nth_value_ties`.
