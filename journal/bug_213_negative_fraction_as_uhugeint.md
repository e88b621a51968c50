# Bug 213: `TRY_CAST` of the DOUBLE -0.25 to UHUGEINT on shares is NULL instead of 0

- **Status.** Open.
- **Found by** a review of the known limitations, by a model.
- **Symptom.** DuckDB 1.5.1 gives 0 for UHUGEINT and NULL for UBIGINT. On shares both are NULL.
- **Cause.** Not investigated.
- **Workaround.** Handle negative values with `CASE` before the cast.
- **Test.** `function_edge_cases.negative_fraction_as_uhugeint`, expected to fail.
