# Bug 677: the first of two concatenated exports was skipped as a title

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** 3 of 43 rows were stored.
- **Cause.** An earlier header was recognized only if half of its names were the schema's.
- **Fix.** It is compared with all names of the header, and two suffice. Whatever its names, a title may not have three lines of equally many fields with three values each, or five with a number in the same field.
- **Failed attempt.** An independent test of that fix, by a model, lost 30 rows of two columns with texts or `1,5 EUR`. A number may now have a unit, and twelve lines with two values are a table (`RefusesAnEarlierExportOfTwoColumnsWithoutPlainNumbers`). The fix of [bug 798](bug_798_short_export_as_title.md) covers shorter exports.
- **Test.** `CsvLostRowsTest.RefusesAnEarlierExportAboveTheHeader`.
- **Cost.** Such a title needs `--title-lines`.
