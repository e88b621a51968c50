# Bug 797: a subtotal without a known label or a conclusive sum is stored (open)

- **Found by** the fix of [bug 655](bug_655_totals_above_last_rows.md), and an independent test of it, by a model.
- **Symptom.** The row is stored with exit code 0 if its summands cancel, are few and small, or are all in ignored columns; if it is rounded and stands above its group or after a small first group; or if it is a mean above the last 8 rows.
  By the code, so is one above a group of more than 2 MB, or after only small groups in the first 2 MB. An empty name does not help if other rows have one too.
- **Cause.** Ordinary rows match such sums by chance, as a ledger's postings and 3 + 4 + 2 = 9 do. Ignored columns are not parsed, and only the last rows are compared with means.
- **Attempts.** Weaker thresholds refused ordinary files (bug 655). Not tried: parsing ignored columns, means above the last rows, and accepting several consecutive matches of signed amounts.
- **Workaround.** Export without subtotals, or declare a `--control-total` or `--control-count` of the data rows.
- **Test.** Five cases of `undetected_totals_and_lost_rows`, which are expected to fail.
