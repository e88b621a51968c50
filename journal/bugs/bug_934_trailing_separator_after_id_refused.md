# Bug 934: CSV rows of numbers that end with a separator were refused as having row names

- **Found by** an independent test of the fix of [bug 905](bug_905_row_names_shift_columns.md), by a model.
- **Symptom.** `17;1200.55;5.25;` below `id;amount;fee` needed `--trailing-separator`, although 1200.55 is no ID. Release 0.3.0 stores it.
- **Cause.** The check of the reading with a row name disregarded scales and ranges, and all rows but the first.
- **Rejected design.** Excluding that reading for any inexact value. pandas writes 0.30000000000000004 for a DECIMAL, and such a file would be stored shifted.
- **Fix.** The reading is excluded if it gives an integer column a fraction or a number beyond its range, in one of the first 100 rows.
- **Test.** `CsvConversionTest.AcceptsATrailingSeparatorIfARowNameWouldGiveAnInvalidInteger`.
- **Cost.** A file with row names, such an invalid integer and only NULL in its last column is stored shifted if it is valid so, as in 0.3.0. Its bytes are those of a valid file with trailing separators.
