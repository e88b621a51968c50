# Bug 753: a lakehouse file's row count and nanoseconds were not checked

- **Found by** an independent test of the sources, by a model, and by comparing the checks of plain files.
- **Symptom.** A data file with fewer rows than recorded was accepted, and nanoseconds were cut off.
- **Cause.** No count was compared. Arrow's coercion of INT96 and PyIceberg's cast truncate.
- **Fix.** `data_file_checks.py` compares the count, and reads such columns in both units.
- **Test.** `test_data_files_are_checked_like_plain_files`.
- **Cost.** Not measured: a column of INT96 or of nanoseconds is read three times.
