# Bug 683: a row was dropped or cut in place of a declared footer or title

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** `Branch 12,$310.25` was skipped as the footer, and the first line of a quoted value as the title.
- **Cause.** A line counted as no row if it had no valid number, or was malformed by itself.
- **Fix.** Without a sign, a pattern or a control value, a line is skipped only if it also has fewer fields than a row, and no open quote or final escape. A footer may not continue an escaped line break.
- **Test.** `CsvLostRowsTest.NeverSkipsAnInvalidRowInPlaceOfADeclaredFooter`, `NeverSkipsTheStartOfARowInPlaceOfADeclaredTitle`.
- **Cost.** A footer of free text with as many fields as a row needs `--skipped-line-pattern`.
