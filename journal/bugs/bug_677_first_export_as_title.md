# Bug 677: the first of two concatenated exports was skipped as a title

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** 3 of 43 rows were stored.
- **Cause.** An earlier header was recognized only if half of its names were the schema's.
- **Fix.** It is compared with all names of the header, and two suffice. Whatever its names, a title may not have three lines of equally many fields with three values each, or five with a number in the same field.
- **Test.** `CsvLostRowsTest.RefusesAnEarlierExportAboveTheHeader`.
- **Cost.** Such a title needs `--title-lines`.
