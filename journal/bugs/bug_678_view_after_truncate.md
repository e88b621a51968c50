# Bug 678: a view lost the rows of a table that was reloaded

- **Found by** an independent test of the sources, by a model.
- **Symptom.** Beside `BEGIN; TRUNCATE; INSERT; COMMIT`, a view, or kind `adbc`, gave 0 rows with exit code 0.
- **Cause.** `COPY` takes its snapshot before it waits for a lock, and TRUNCATE ignores snapshots.
- **Fix.** The reader locks the view, and with it its tables, before its snapshot. A lock cannot cover a table that a function reads, so it finally compares the file and the name of each relation that its transaction has locked with those in the snapshot, and fails if one differs.
- **Not chosen.** Only the final check: beside a job that reloads continually, no read would succeed.
- **Test.** `test_view_has_all_rows_of_a_table_that_is_reloaded`, `test_reload_of_a_table_that_only_a_function_reads_fails_the_read`.
- **Cost.** A read fails with exit code 3 if such a change commits during it.
