# Bug 1001: CSV rows with an index were stored shifted if a column had mostly invalid values

- **Found by** an independent test of the fix of [bug 905](bug_905_row_names_shift_columns.md), by a model.
- **Symptom.** `0,17,1200.5,`, `1,18,missing,` and `2,19,missing,` below `id,amount,note` were stored with the row numbers as IDs, with exit code 0. So were rows with a mostly empty NOT NULL column. Release 0.3.0 does the same, but the code before that fix refused them.
- **Cause.** A majority of invalid values excluded the reading with an index, although a valid value supported it.
- **Fix.** Nothing is counted. A column excludes that reading only if its first value is invalid and none of the first 100 is valid, or by an inexact integer ([bug 934](bug_934_trailing_separator_after_id_refused.md)). This refuses every file that either earlier rule refused.
- **Remaining.** `0,17,missing,` in every row has the bytes of a valid file with trailing separators and the note `missing`, and is invalid with an index. It is stored as the former, so docs/feeds.md warns of `index_label=False` again.
- **Test.** `CsvConversionTest.RefusesASurplusFieldThatMayBeAnIndexOfAnyType` and `index_without_header_field.unlisted_null_text_in_most_rows`. The former required the notes `late`, `5` and `paid` to be stored, which is the same kind of file; it now requires a refusal.
- **Cost.** A file with trailing separators needs `--trailing-separator` if each column could take one value of the next field, or that field is NULL in the first row.
