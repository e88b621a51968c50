# Bug 812: quoted lists of five lines were refused as stray quotes

- **Found by** an independent test of the CSV fixes, by a model.
- **Symptom.** A valid file was refused if its quoted values had five lines that fit the table, such as `Part 1, 2`, although they had doubled quotes. 0.3.0 stored it.
- **Cause.** Since the fix of bug 676, five enclosed rows with valid numbers refused a file whatever the other lines were.
- **Fix.** Before that count, a value of any length is accepted if the record's first or last line is too short for a row, and the value has a doubled quote or a space after each separator.
- **Not chosen.** Accepting on the short line alone: an exporter that omits final NULLs and does not quote writes the same bytes. That file has two readings, and needs `--quote`.
- **Test.** `files_like_reports.quoted_item_lists`, `CsvLostRowsTest.StoresQuotedListsAndSpreadsheetCells`.
- **Cost.** None.
