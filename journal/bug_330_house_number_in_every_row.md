# Bug 330: an unquoted `Main St,12` before an empty last value in every CSV row is read as two values

**Found by** a review of the fix of bug 226, by a model. Under `address,floor`, the house number is stored as the floor.

**Cause.** A separator at the end of every row is accepted, and the number fits its column.

**Open.** An exporter that ends rows with a separator writes the same bytes for the floor 12. A refusal would reject those files, which releases accept. The exporter must quote values that contain the separator.

**Tests.** `ambiguous_csv_rows.house_number_in_every_row`, expected to fail.
