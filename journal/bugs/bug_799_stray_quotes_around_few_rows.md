# Bug 799: stray quotes around a few rows merged them (open in part)

- **Found by** an independent test of the fix of [bug 676](bug_676_stray_quotes_merge_rows.md), by a model.
- **Symptom.** Two pairs of stray quotes that opened in a value with a separator merged their rows with exit code 0, if each enclosed fewer than five rows with valid numbers or dates, or if no row was outside such a pair.
- **Cause.** A line with a surplus field did not count as a row, and other records could refute the sign: a second value of the same kind, or any proper value of several lines.
- **Fix.** If two lines of a record may be rows, also with a separator inside a value, the file is refused unless the value has a form on the allow-list of `ClassifyLines`. A second such record refutes nothing, and a proper value of the column refutes only a few rows.
- **Failed attempts.** Judging each record alone refused 26 of 100 generated files with notes that Python's `csv` had written. Refuting only two lines of which one is invalid still refused 6 of 6 other such files ([bug 856](bug_856_ordinary_csv_refused.md)). Those are valid files of a common exporter, whereas no exporter writes both stray and proper quotes.
- **Remaining.** A few rows are merged if another value of the column has proper quotes around several lines or a doubled quote. Up to four rows are also merged if each of their values after a separator starts with a space, as in `K1,"Big` and `K2, pipe 12"`. Those are the bytes of `Ann,"12 Main St` and `Springfield, IL"`, which `ambiguous_csv_rows.address_of_two_lines` requires to be stored, so no reader can get both right.
- **No fix beside proper quotes.** The file of `stray_quotes_beside_proper_quotes` is, byte for byte, what Python's `csv.writer` writes for a name of two lines, `Alder,1.50` and `Birch`, and the name `5" pipe`. It is valid by RFC 4180, and every standard reader gives those values. A reader that refuses it refuses valid exports of notes, as the failed attempts did; one that stores it merges the rows of the other file.
- **Test.** `CsvLostRowsTest.RefusesStrayQuotesAroundAnyNumberOfRows`, `RefusesStrayQuotesAroundFiveTypedRowsBesideProperQuotes`, `undetected_totals_and_lost_rows.two_quote_pairs_around_few_rows`. `stray_quotes_beside_proper_quotes` of that module is expected to fail.
- **Changed tests.** The file of `CountsTheRowsOfALargeFileWithQuotedLineBreaks` has the bytes of such merged rows. It now declares `--quote`, and expects the same rows.
- **Cost.** A column needs `--quote` if all of its values of several lines resemble rows.
