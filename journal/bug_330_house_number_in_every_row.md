# Bug 330: an unquoted `Main St,12` before an empty last value in every CSV row is read as two values

**Found by** a review of the fix of bug 226, by a model. Under `address,floor`, the house number is stored as the floor.

**Cause.** A separator at the end of every row is accepted, and the number fits its column.

**Open.** No fix is possible without refusing valid files. An exporter that ends rows with a separator writes the same bytes for the floor 12. `csv_heuristics.trailing_separator_after_text` requires that `x,10,` under `name,quantity` is accepted, with the same column types. The exporter must quote values that contain the separator.

**Tests.** `ambiguous_csv_rows.house_number_in_every_row`, expected to fail.
