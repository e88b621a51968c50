# Bug 877: ties of an ordered aggregate ignore the report's order (open)

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** On an answer table, `arg_max(id, business_date)` and `string_agg(id, '' ORDER BY business_date)` break ties by value. Release 0.3.0 kept the report's order. SQL leaves the choice open.
- **Cause.** Since bug 638, the importer of reports compiles these queries. It applies a subquery's order, and so that of bug 863, only to calls without their own.
- **Attempts.** None yet. Appending the subquery's order to a call's own would change the plans of reports too.
- **Test.** `answer_table_compatibility.ties_of_ordered_aggregates`, an expected failure.
