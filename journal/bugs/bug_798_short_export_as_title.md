# Bug 798: a short earlier export is skipped as a title (open)

- **Found by** an independent test of the fix of [bug 677](bug_677_first_export_as_title.md), by a model.
- **Symptom.** Lines above the header that share no names with it are skipped with exit code 0: with two columns, up to 4 rows with numbers or 11 lines of texts; with more columns, a header and one row.
- **Cause.** A title of keys and values has the same shape, and must load.
- **Attempts.** The limits were lowered to those above. Lower ones would refuse such titles.
- **Workaround.** Add each export as a file of its own.
- **Test.** `undetected_totals_and_lost_rows.short_earlier_export`, which is expected to fail.
