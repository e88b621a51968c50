# Bug 804: a parameter inside an expression is rounded beside a wide sum (open)

- **Found by** an independent test of the fixes of capacity, by a model.
- **Symptom.** On an answer table, `greatest(sum(x), $1 + 12)` with 0.004 gives 12.00. Also, a literal that equals the parameter and is rounded refuses the statement.
- **Cause.** `FindRoundedParameter`, the fix of bug 640, inspects only casts of constants, and matches a constant to a parameter by its text.
- **Fix.** None yet.
- **Test.** `changing_answer_tables.parameter_in_expression_beside_wide_sum` is expected to fail.
