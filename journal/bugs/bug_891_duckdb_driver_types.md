# Bug 891: further types of DuckDB's ADBC driver were changed, or failed with exit code 3

- **Found by** a review of the fix of [bug 835](bug_835_duckdb_driver_values.md), and a comparison of 25 types with the driver's output, by a model.
- **Symptom.** A UNION, a nested INTERVAL, or a VARIANT even in an ignored column, exited with 3, which advises a repetition. A STRUCT with a field such as `TIMESTAMP_START` was refused. The driver also wraps an INTERVAL of 2,562,048 hours or more, and returns BIT and BIGNUM in their internal encoding, which nothing checked.
- **Cause.** An exception of the Parquet writer counted as a failure of the source. The list of lossy types was incomplete, and was matched by substring.
- **Fix.** For every driver, a type that Parquet lacks is a user's error that names the column. From DuckDB only the table's columns are selected, after a check that matches whole type names and covers those types.
- **Test.** `test_duckdb_type_is_converted_or_a_user_error`.
- **Cost.** One more scan of each INTERVAL column of DuckDB.
