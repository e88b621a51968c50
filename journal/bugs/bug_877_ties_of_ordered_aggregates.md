# Bug 877: ties of an ordered aggregate ignore the report's order

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** On an answer table, `arg_max(id, business_date)` and `string_agg(id, '' ORDER BY business_date)` broke ties by value. Release 0.3.0 kept the report's order. SQL leaves the choice open. `mode`, `arg_max` as a window function and an aggregate over an ordered subquery had changed likewise.
- **Cause.** Since bug 638, the importer of reports compiles these queries. It applied a subquery's order, and so that of bug 863, only to calls without their own.
- **Fix.** With `ImportOptions::breaks_ties_by_input_order`, which only answer tables set, the order of the input follows the keys of a call or an `ORDER BY`. The plans of reports are unchanged.
- **Cost.** One more sort key.
- **Test.** `answer_table_compatibility.ties_of_ordered_aggregates`.
