# Bug 882: CSV titles with dates are refused (open)

- **Found by** an independent test of the fixes of answer tables and CSV files, by a model.
- **Symptom.** `Acme Bank, N.A.` above `Report date: 2026-12-31, 10:00` or `Thursday, December 31, 2026` needs `--title-lines`. Release 0.3.0 skips them.
- **Cause.** The allow-list of bug 798 takes a property or comment with a digit for an identifier, and a date only with one comma.
- **Attempts.** None yet. That fix stays, since bug 798 lost rows.
- **Test.** `dated_titles.titles_with_dates`, an expected failure.
