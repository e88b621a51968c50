# Bug 863: calls without `ORDER BY` on an answer table ignored the report's row order

- **Found by** an independent test of the fix of bug 638, by a model. No release has it.
- **Symptom.** `first(id), last(id)` gave (0, 9) where release 0.3.0 gives (9, 0). So changed `string_agg`, `array_agg` and `row_number()`.
- **Cause.** The importer treats a table as unordered, and breaks ties by value.
- **Fix.** The importer sees each answer table as a view that is ordered by a hidden ordinal, and keeps that order as it does a subquery's.
- **Test.** `answer_table_compatibility.row_order`.
- **Cost.** A sort where the result depends on the order. On 900,000 rows, loading the answers hides it.
