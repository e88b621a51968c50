# Bug 812: quoted lists of five lines are refused as stray quotes (open)

- **Found by** an independent test of the CSV fixes, by a model.
- **Symptom.** A valid file is refused if its quoted values have five lines that fit the table, such as `Part 1, 2`, although they have doubled quotes. 0.3.0 stores it.
- **Cause.** Since the fix of bug 676, repeated values with five typed lines no longer show that the exporter quotes.
- **Fix.** None yet. That fix stays, since merged rows are worse than this refusal.
- **Test.** `files_like_reports.quoted_item_lists` is expected to fail.
