# Bug 980: answer tables refuse an aggregate over a correlated recursive CTE

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** `(WITH RECURSIVE s AS (SELECT r.id ...) SELECT sum(x) FROM s)` got `0A000`. Release 0.3.0 answers it, and the fix of bug 638 caused the refusal.
- **Cause.** The importer accepts no correlated recursion, and direct evaluation accepted no aggregate in a correlated subquery.
- **Fix.** DuckDB evaluates such a subquery as written if only projections follow its one aggregate, since no correction applies then. With `HAVING`, `DISTINCT` or a set operation, DuckDB can drop a row, so the refusal remains.
- **Test.** `answer_table_compatibility.aggregate_of_correlated_recursion`.
