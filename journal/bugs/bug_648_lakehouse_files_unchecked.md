# Bug 648: page checksums and calendars of lakehouse files were not checked

- **Found by** an independent test of the sources, by a model.
- **Symptom.** A flipped bit gave another amount, and 0001-01-01 in Spark's legacy calendar shifted by two days.
- **Cause.** The connector re-encodes the rows, so the worker's checks saw a new file.
- **Fix.** Arrow verifies the page checksums of data and delete files. The marks of Spark's and Hive's calendars are forwarded, and `data_file_checks.py` checks INT96 columns, whose type is not.
- **Not chosen.** Sending the original files: the worker would have to apply deletes, renamed columns and defaults.
- **Test.** `test_data_files_are_checked_like_plain_files`.
- **Cost.** Not measured: a further read of each footer.
