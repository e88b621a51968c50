# Bug 212: `count(round(d, -10))` of a DECIMAL(12,2) column omits NULL rows, which DuckDB counts

- **Status.** Open.
- **Found by** a review of the known limitations, by a model.
- **Symptom.** The count over NULL, 5 and NULL is 1. DuckDB 1.5.1 gives 3, because it rounds NULL to 0 if no digit remains.
- **Cause.** Not investigated.
- **Workaround.** Use `count(*)` or `count(d)`.
- **Test.** `function_edge_cases.count_of_null_rounded_beyond_precision`, expected to fail.
