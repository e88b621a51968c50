# Bug 684: pandas' row of an empty string and a NULL was dropped

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** 2 of 3 rows were stored.
- **Cause.** An empty row was skipped if any column was NOT NULL, although pandas writes the empty string as it writes NULL.
- **Fix.** Under `--escape` or `--null-text`, a NOT NULL text column no longer shows that the row is no data, so it is refused as ambiguous. Without any declaration it is still skipped, as a spreadsheet's empty row.
- **Test.** `CsvLostRowsTest.RefusesAnEmptyRowThatADeclaredExporterMayHaveWrittenForEmptyTexts`.
- **Cost.** A declared feed with empty rows, whose NOT NULL columns are all texts, needs `--empty-rows skip`.
