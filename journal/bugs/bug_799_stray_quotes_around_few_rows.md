# Bug 799: stray quotes around a few rows merged them

- **Found by** an independent test of the fix of [bug 676](bug_676_stray_quotes_merge_rows.md), by a model.
- **Symptom.** Two pairs of stray quotes that opened in a value with a separator merged their rows with exit code 0, if each enclosed fewer than five rows with valid numbers or dates, or if no row was outside such a pair.
- **Cause.** A line with a surplus field did not count as a row, and other records could refute the sign: a second value of the same kind, or any proper value of several lines.
- **Fix.** Each record is judged alone. If two of its lines may be rows, also with a separator inside a value, the file is refused unless the value has a form on the allow-list of `ClassifyLines`. The four features that counted and combined records are deleted.
- **Failed attempt.** That rule without an exception refused 26 of 100 generated files with notes that Python's `csv` had written, mostly because the first and the last line of a note each have one of the record's valid values. Two lines of which one is invalid are therefore still refuted by a proper value in the column, and none of the 100 is refused.
- **Remaining.** Up to four rows are still merged if each of their values after a separator starts with a space, as in `K1,"Big` and `K2, pipe 12"`. Those are the bytes of `Ann,"12 Main St` and `Springfield, IL"`, which `ambiguous_csv_rows.address_of_two_lines` requires to be stored, so no reader can get both right. Of 300 generated files with stray quotes or an earlier export, 0.3.0 misread 172 and this fix 13, all of which 0.3.0 misread too.
- **Test.** `CsvLostRowsTest.RefusesStrayQuotesAroundAnyNumberOfRowsWhateverTheOtherRowsAre`, `undetected_totals_and_lost_rows.two_quote_pairs_around_few_rows`.
- **Changed tests.** The files of `CountsTheRowsOfALargeFileWithQuotedLineBreaks` and of the end of `RefusesQuotesAroundValuesThatContinueTheirColumns` have the bytes of such merged rows. They now declare `--quote`, and expect the same rows.
- **Cost.** A file with free text of several lines more often needs `--quote`, most of all for a table of only texts, of which any line with enough separators may be a row.
