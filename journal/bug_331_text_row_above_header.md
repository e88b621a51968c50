# Bug 331: a CSV row above the header whose only value is one text is skipped as a title

**Found by** a review of the fix of bug 20, by a model. `Ann,` above `name,amount` is not stored.

**Cause.** A spreadsheet pads a title with separators, which gives the same bytes. A label with a date, or with one number above a blank line, is skipped likewise.

**Open.** No fix is possible without refusing valid files. The title `Loans,` of a sheet with two columns differs from the row `Ann,` only in its word, and such a title is promised to be skipped. Likewise, the rows `Z,n/a` and `Y,5` between `Name,Amount` and a blank line have the form of the title `Currency,EUR` and `Year,2026` (bug 442). The header must precede all rows.

**Tests.** `ambiguous_csv_rows.row_of_one_text_above_header` and `other_export_with_invalid_row_above_blank_line`, expected to fail.
