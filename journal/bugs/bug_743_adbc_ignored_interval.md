# Bug 743: kind `adbc` failed on an ignored interval column

- **Found by** an independent test of the sources, by a model.
- **Symptom.** Exit code 3, although the schema lacked the column.
- **Cause.** All columns were written, and Parquet has no such type.
- **Fix.** Only the schema's columns are written, and an interval as text.
- **Test.** `test_another_adbc_driver_is_loaded`.
- **Cost.** None.
