# Bug 965: ties in a recursive step ignore the order of an answer table (open in part)

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** In a step, `string_agg(id, '') OVER ()`, the ties of an aggregate's `ORDER BY` and those of `arg_max` followed the values. The fixes of bugs 880 and 867 caused it.
- **Cause.** The imported working table has no order, and the fix of bug 939 covered only aggregates without an `ORDER BY`.
- **Fix.** DuckDB evaluates a statement with such a call, or any window, in a step as written, as in release 0.3.0.
- **Open.** Beside a corrected form the statement is still imported, and the values break those ties. A refusal would also reach calls without ties.
- **Tests.** `recursive_step_ties`, of which `ties_beside_exact_sum` is expected to fail.
