# Bug 905: CSV rows that start with a name that the header lacks were stored shifted

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `"1",17,1200.5,` below three names, as R's `write.table` and pandas' `index_label=False` write it, was stored with the row number as its ID, with exit code 0, if the last column was NULL in all rows. Release 0.3.0 does the same.
- **Cause.** The empty last field counted as a trailing separator unless two fields could be one value.
- **Failed attempt.** Refusing only a first row that starts with digits or with R's quoted name, and is valid without them. That missed an index of texts, dates or fractions, one of several fields, and `0,17,NA,`.
- **Fix.** The file needs `--trailing-separator` if its first 100 rows fit the table without their first fields, whatever those are. A column does not fit if it gets an inexact integer ([bug 934](bug_934_trailing_separator_after_id_refused.md)), or an invalid first value and no valid one ([bug 1001](bug_1001_index_with_mostly_invalid_column.md)). A text that is quoted without need below an unquoted header is no index, since neither exporter writes that.
- **Test.** `CsvConversionTest.RefusesASurplusFieldThatMayBeARowName`, `RefusesASurplusFieldThatMayBeAnIndexOfAnyType`, and `index_without_header_field`.
- **Changed tests.** Two required files with both readings to be stored. `IgnoresASurplusFieldThatMayBeAValueOnlyIfItIsDeclared` now expects a refusal under `--escape '"'` alone, and the same rows with `--trailing-separator`. `trailing_separator_after_decimal_and_integer` now starts with a date column, which excludes an index, and also requires `5,10,` to be refused.
- **Cost.** A file whose rows do end with a separator, and fit both readings, needs that declaration. For a table of only texts, `--escape '"'` no longer suffices.
