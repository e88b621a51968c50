# Bug 798: a short earlier export was skipped as a title

- **Found by** an independent test of the fix of [bug 677](bug_677_first_export_as_title.md), by a model.
- **Symptom.** Lines above the header that shared no names with it were skipped with exit code 0: with two columns, up to 4 rows with numbers or 11 lines of texts; with more columns, a header and one row.
- **Cause.** Any lines were a title unless they reached one of three limits of regularity.
- **Failed attempt.** Lowering those limits. A title of keys and values has the shape of an export, so no limit separates them.
- **Fix.** Beside the limits ([bug 855](bug_855_exemptions_stored_subtotals.md)), `csv_title.cc` has an allow-list: lines of one value, and either one line of several or comments and properties with known, distinct keys, each of which may follow one other line ([bug 856](bug_856_ordinary_csv_refused.md)). An export has a header and a row, and so is refused at any length. All usual separators are tried, also if one is declared, and a single valid row with another separator is refused too.
- **Remaining.** A short export whose last line, and one of any two consecutive lines, starts with another known key, such as `Account;Balance` and `Bank;7,5`, has the bytes of a title of properties, and is skipped. Lines without any usual separator, such as a report of fixed width, have the bytes of a title of texts. They are no CSV rows of a table with several columns, and are skipped.
- **Test.** `CsvLostRowsTest.RefusesAnEarlierExportOfAnyLength`, `SkipsATitleOfTextsCommentsAndProperties`, `undetected_totals_and_lost_rows.short_earlier_export`.
- **Cost.** A title with several lines of several values needs `--title-lines` if the last one, or two consecutive ones, have an unknown key without a colon.
