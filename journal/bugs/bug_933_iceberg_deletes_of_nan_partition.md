# Bug 933: the position deletes of an Iceberg partition of NaN were ignored

- **Found by** an independent test of the sources, by a model.
- **Symptom.** In a table that is partitioned by a floating-point column, the deleted rows of the partition NaN were stored, with exit code 0, unless the delete file had equal bounds of `file_path`.
- **Cause.** PyIceberg's `DeleteFileIndex` is a dictionary by partition values, in which NaN differs from NaN.
- **Fix.** `make_partition_key` replaces NaN by a text.
- **Test.** `test_iceberg_position_deletes_of_a_nan_partition_are_applied`.
- **Cost.** None.
