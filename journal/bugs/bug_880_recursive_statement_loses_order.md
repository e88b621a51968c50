# Bug 880: `WITH RECURSIVE` loses the order of an answer table (open)

- **Found by** an independent test of the fixes of answer tables and CSV files, by a model.
- **Symptom.** With that keyword, `string_agg` above a left join no longer follows the report's order, and a row that a join removes can raise an error. Release 0.3.0 has both.
- **Cause.** `CompileAnswerQuery` evaluates such a statement as written if the allow-list permits, since the importer limits a recursion to 32 steps.
- **Attempts.** None yet. The importer could run first, with the evaluation as written only once that limit is exceeded.
- **Test.** `answer_table_compatibility.row_order_in_recursive_statement`, an expected failure.
