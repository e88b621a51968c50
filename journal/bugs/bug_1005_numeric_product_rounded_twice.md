# Bug 1005: a `round` of a `NUMERIC` cast of a product rounds twice (open in part)

- **Found by** an independent test of the fixes of bugs 899, 978 and 979, by a model.
- **Symptom.** `round((amount * $1)::numeric, 2)` gave 3.77 for 3.764625, as DuckDB does with the literal. PostgreSQL gives 3.76. Release 0.3.0 does the same.
- **Cause.** `NUMERIC` is `DECIMAL(18,3)`, and the argument of a `round` was exempt from the widening of bug 899.
- **Fix.** On answer tables the widening has no exemption (bug 1003).
- **Open.** A submitted query must keep the text that owners approve, and so its meaning in DuckDB. A product with a `DOUBLE` column, or an average, has no scale to keep.
- **Rejected.** A refusal would stop reports that 0.3.0 answers correctly for their data. A fixed wide scale for a `DOUBLE` would expose its binary error, and so turn ties such as 1.005, which are correct today.
- **Tests.** `numeric_products.single_rounding`. `single_rounding_in_submitted_query` and `single_rounding_of_double_column` are expected to fail.
