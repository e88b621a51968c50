# Bug 811: a statement's title was refused as a table

- **Found by** an independent test of the CSV fixes, by a model.
- **Symptom.** Five title lines whose values start with a number, such as an account, a period and a balance, were refused. No release has this bug.
- **Cause.** Any text after a space counted as a unit.
- **Fix.** The five numbers must have the same unit.
- **Test.** `files_like_reports.statement_title_with_units`.
- **Cost.** An earlier export of two columns with changing units needs 12 lines to be refused (bug 798).
