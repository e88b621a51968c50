# Bug 799: stray quotes around a few rows merge them (open)

- **Found by** an independent test of the fix of [bug 676](bug_676_stray_quotes_merge_rows.md), by a model.
- **Symptom.** Two pairs of stray quotes that open in a value with a separator merge their rows with exit code 0, if each encloses fewer than five rows with valid numbers or dates, or if no row is outside such a pair.
- **Cause.** The file is valid CSV with values of several lines, such as addresses.
- **Attempts.** Refusing every value that encloses five such rows refused the valid file of `CountsTheRowsOfALargeFileWithQuotedLineBreaks`.
- **Workaround.** Declare `--quote none` for an exporter that does not quote.
- **Test.** `undetected_totals_and_lost_rows.two_quote_pairs_around_few_rows`, which is expected to fail.
