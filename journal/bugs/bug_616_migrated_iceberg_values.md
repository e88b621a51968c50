# Bug 616: an Iceberg table with Hive's files gave wrong values

- **Found by** reading PyIceberg 0.11's scan.
- **Symptom.** A partition value of 0 became NULL, and the timestamp 9999-12-31 became 1816-03-29.
- **Cause.** PyIceberg tests the truth of a partition value that a file lacks, and reads INT96 as nanoseconds.
- **Fix.** The connector passes identity partition values as the fields' defaults, and has Arrow read INT96 as microseconds.
- **Test.** `test_iceberg_table_that_was_migrated_from_hive_keeps_its_values`.
