# Bug 810: a journal with each amount in two rows was refused as having a total

- **Found by** an independent test of the CSV fixes, by a model.
- **Symptom.** 11 of 20 random journals of 100,000 rows were refused. No release has this bug.
- **Cause.** Each equal pair opened a group, and the odds of a match ignored how many groups were tried.
- **Fix.** The odds are divided by the number of equal pairs.
- **Test.** `files_like_reports.journal_with_paired_amounts`.
- **Cost.** After many groups of one row, an unlabelled subtotal needs more digits to be found (bug 797).
