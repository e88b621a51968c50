# Bug 976: invalid data in a lakehouse table was reported as a reason to retry

- **Found by** a lead of an independent test of deliveries, by a model.
- **Symptom.** `snapshot add --source` exited with 3 and called a repetition safe for a data file that is no Parquet, and for the partition value -0.05, which delta-rs 1.5 logs as `0.-5`. Nothing was stored, but every repetition failed too.
- **Cause.** Every exception of a library counted as a failure of the store.
- **Fix.** Arrow's errors of content in a Delta or Iceberg data file, and delta-rs' errors of parsing a logged value, exit with 1 and name a remedy. A failed page checksum still exits with 3: Arrow reports it as an I/O error, and a transfer may have caused it.
- **Test.** `test_delta_partition_value_that_cannot_be_parsed_is_a_user_error`, `test_data_file_that_is_not_parquet_is_a_user_error`.
- **Cost.** None.
