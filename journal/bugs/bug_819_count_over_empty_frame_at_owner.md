# Bug 819: `count(*)` over a frame that starts after its end was negative in cleartext

- **Found by** the test of the fix of bug 638, which compares answer tables with reports.
- **Symptom.** With `ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING`, a report on one owner's table failed with "a value exceeds the bound", and a query on an answer table gave -1.
- **Cause.** Only windows on shares treated such a frame as empty. The printed SQL left it to DuckDB, which subtracts the bounds.
- **Fix.** The printer writes 0 for that call.
- **Test.** `answer_table_meaning.frame_that_starts_after_its_end`.
- **Cost.** None.
