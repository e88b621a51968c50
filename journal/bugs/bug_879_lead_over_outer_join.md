# Bug 879: `lead() OVER ()` repeated the rows of an outer join on answer tables

- **Found by** an independent test of the fixes of answer tables and CSV files, by a model.
- **Symptom.** A recursive calendar, left-joined with an answer table, gave 5 rows and the sum 180 instead of 4 and 90. Release 0.3.0 has it too.
- **Cause.** DuckDB 1.5.1 streams such a window, and repeats rows if its input has a second pipeline. The allow-list of bug 865 knew that only of a `UNION`.
- **Fix.** It excludes `lead` and `lag` without `PARTITION BY` and `ORDER BY` over any input, so the importer compiles the statement.
- **Cost.** Such a statement has the importer's refusals and its 32 steps of recursion.
- **Test.** `answer_table_compatibility.lead_over_outer_join`.
