# Bug 937: a parameter in a CTE is refused for the cast of another column

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** `WITH p AS (SELECT $1 AS threshold) SELECT avg(share)::numeric ... WHERE share > threshold` got `42P18` for 1.2345. The fix of bug 898 caused it.
- **Cause.** `FractionTracer` knew the columns of neither a CTE nor a join's condition, and there took any value of the parameter's type for the parameter.
- **Fix.** It follows the columns through both. After other operators, such as a `UNION`, the type still decides.
- **Tests.** `indirect_parameters.cast_of_column_beside_parameter`, `two_text_parameters_in_cte` and `join_with_text_parameters`.
