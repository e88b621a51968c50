# Bug 905: CSV rows that start with a name that the header lacks were stored shifted (open in part)

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `"1",17,1200.5,` below three names, as R's `write.table` and pandas' `index_label=False` write it, was stored with the row number as its ID, with exit code 0, if the last column was NULL in all rows. Release 0.3.0 does the same.
- **Cause.** The empty last field counted as a trailing separator unless two fields could be one value.
- **Failed attempt.** Refusing whenever the row is valid without its first field. That refuses `5.25,10,`, and any name with a number under the declaration that [bug 490](bug_490_headerless_trailing_separator.md) advises, which tests require to be stored.
- **Fix.** Such a row needs `--trailing-separator` if its first field is a row number, or is quoted like the header, as R's names are.
- **Remaining.** Under `--escape '"'`, an unquoted index of texts before a column of texts has the bytes of the files that that declaration admits. docs/feeds.md excludes `index_label=False` from the declaration for pandas.
- **Test.** `CsvConversionTest.RefusesASurplusFieldThatMayBeARowName`. `index_without_header_field.text_index_under_declared_escape` is expected to fail.
- **Cost.** A file whose rows do end with a separator, and are valid in both readings, needs that declaration.
