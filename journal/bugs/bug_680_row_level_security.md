# Bug 680: row-level security omitted rows without a warning

- **Found by** a test of the documented limits, by a model.
- **Symptom.** 60 of 100 rows were stored, with exit code 0.
- **Cause.** PostgreSQL applies policies silently by default.
- **Fix.** Readers set `row_security = off`, as pg_dump does, so the query fails.
- **Test.** `test_rows_that_row_level_security_would_hide_refuse_the_table`.
- **Cost.** An owner that selected its rows by a policy needs a view instead.
