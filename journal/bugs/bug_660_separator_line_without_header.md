# Bug 660: `sep=;` was stored under `--no-header`

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** The table had the row (`sep=`, NULL).
- **Cause.** Only the check of a title knew that line.
- **Fix.** It is removed before anything else is read, and names the separator.
- **Test.** `CsvLostRowsTest.StoresNeitherTheLineThatNamesTheSeparatorNorAnEndOfFileMarker`.
- **Cost.** None.
