# Bug 768: Ctrl-Z stayed in a CSV value

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** A marker before the last line break, or between concatenated files, became part of a text.
- **Cause.** Only the file's last byte was examined.
- **Fix.** A row that starts or ends with it is refused unless `--escape` is declared.
- **Test.** `CsvLostRowsTest.StoresNeitherTheLineThatNamesTheSeparatorNorAnEndOfFileMarker`.
- **Cost.** None.
