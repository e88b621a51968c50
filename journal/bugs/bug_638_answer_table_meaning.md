# Bug 638: queries on answer tables get DuckDB's wrong answers

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `GROUP BY ALL` with `HAVING` splits groups, and row values are refused.
- **Cause.** The text goes to DuckDB without the importer, and is checked by a list of its own.
- **Open.** No fix has been tried. Importing the query and running the printed plan would give it a report's meaning, but must keep `now()`, lazy conversion errors and answers of 256 MiB.
- **Test.** `answer_table_meaning.group_by_all_with_having`, `answer_table_meaning.row_values`, expected to fail.
