# Bug 331: a CSV row above the header whose only value is one text is skipped as a title

**Found by** a review of the fix of bug 20, by a model. `Ann,` above `name,amount` is not stored.

**Cause.** A spreadsheet pads a title with separators, which gives the same bytes. A label with a date, or with one number above a blank line, is skipped likewise.

**Open.** A refusal would reject the titles that are documented as skipped. The header must precede all rows.

**Tests.** `ambiguous_csv_rows.row_of_one_text_above_header`, expected to fail.
