# Bug 638: queries on answer tables got DuckDB's wrong answers

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `GROUP BY ALL` with `HAVING` split groups, and row values were refused.
- **Cause.** The text went to DuckDB without the importer, and was checked by a list of its own.
- **Fix.** `CompileAnswerQuery` imports the statement as a report on private tables of one owner, applies the two passes that define results (equal choices among ties, exact sums), and prints the plan. That runs on the same views as before, so conversion errors stay lazy. The list of functions is gone.
- **Rejected.** Public tables need the rows or exact statistics at compile time.
- **Test.** `answer_table_meaning.group_by_all_with_having`, `row_values` and `equal_to_reports`.
- **Cost.** The fix caused bugs 863 to 865, 867 and 868. Each child process creates a second database.
