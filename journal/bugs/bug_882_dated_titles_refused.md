# Bug 882: CSV titles with dates were refused

- **Found by** an independent test of the fixes of answer tables and CSV files, by a model.
- **Symptom.** `Acme Bank, N.A.` above `Report date: 2026-12-31, 10:00` or `Thursday, December 31, 2026` needed `--title-lines`. Release 0.3.0 skips them.
- **Cause.** The allow-list of [bug 798](bug_798_short_export_as_title.md) took a property or comment with a digit for an identifier, and exempted a date only if it had the line's one comma.
- **Fix.** That exemption is deleted. The allow-list sees each date as one letter, so a date has neither separators nor digits. The checks for rows, earlier headers and regular tables still see the whole line.
- **Test.** `dated_titles.titles_with_dates`, `CsvLostRowsTest.TellsDatesInATitleFromThoseOfAnEarlierExport`.
- **Comparison.** Of 260 generated titles with dates, 28 more are skipped and none is newly refused. Of 140 short earlier exports, one more is refused, and two more are skipped: each has one row, such as `# 2026-01-01`, with the bytes of a comment or property.
- **Cost.** Two properties whose keys differ only in a date count as rows, and need `--title-lines`.
