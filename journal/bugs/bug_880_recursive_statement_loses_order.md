# Bug 880: `WITH RECURSIVE` loses the order of an answer table

- **Found by** an independent test of the fixes of answer tables and CSV files, by a model.
- **Symptom.** With that keyword, `string_agg` above a left join no longer followed the report's order, and a row that a join removes could raise an error. Release 0.3.0 has both.
- **Cause.** `CompileAnswerQuery` evaluated such a statement as written, since the importer unrolls a recursion and so limits it to 32 steps.
- **Rejected.** Importing first, with the evaluation as written above 32 steps, would have kept the bug for a calendar of two months.
- **Fix.** The importer compiles the anchor and the step, and `AnswerCatalog` prints them as a recursive CTE of DuckDB, which the rest of the plan scans as an ordered table. The limit of 32 steps is gone, also beside a corrected form.
- **Cost.** A statement that reads a recursive CTE twice evaluates it twice.
- **Tests.** `answer_table_compatibility.row_order_in_recursive_statement` and `deep_recursion_means_what_a_report_would`.
