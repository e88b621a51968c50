# Bug 965: ties in a recursive step ignore the order of an answer table

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** In a step, `string_agg(id, '') OVER ()`, the ties of an aggregate's `ORDER BY` and those of `arg_max` followed the values. The fixes of bugs 880 and 867 caused it.
- **Cause.** The imported working table has no order, and the fix of bug 939 covered only aggregates without an `ORDER BY`.
- **Fix.** DuckDB evaluates a statement with such a call, or any window, in a step as written, as in release 0.3.0.
- **Beside a corrected form.** The statement is imported with a sort of the anchor and of each step, and the working table is scanned with `row_number()`. That also ends the refusal of bug 939. It costs one sort in each step of such a statement.
- **Tests.** `recursive_step_ties`.
