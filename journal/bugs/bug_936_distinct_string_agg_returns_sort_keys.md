# Bug 936: `string_agg(DISTINCT x ORDER BY x)` returns its sort keys

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** A report on the intervals of 45 and 90 days released `1 month 15 days,3 months`, also in release 0.3.0. On an answer table, `COLLATE nocase` gave lower-case values that no row has.
- **Cause.** The importer replaced the argument by the sort key, which the binder had wrapped in `normalized_interval` or a collation's function.
- **Fix.** Such a call keeps its argument. DuckDB accepts no other sort key under `DISTINCT`, so the printer sorts a list of distinct pairs.
- **Tests.** `answer_table_orders.distinct_string_agg_of_intervals` and `distinct_string_agg_with_collation`.
