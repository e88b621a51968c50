# Bug 903: a ledger with an amount split into halves was refused as having a subtotal

- **Found by** a comparison of generated ledgers with release 0.3.0, by a model.
- **Symptom.** `45678.91`, `45678.92`, `-91357.83` among the first 512 postings needed `--total-row keep`. Release 0.3.0 stores the file.
- **Cause.** Earlier entries cancel, so the second half is the sum of all rows above, up to rounding. The fix of [bug 797](bug_797_subtotal_without_conclusive_sum.md) excuses a sum that is the amount of a posting, but looked for the row's number instead of the sum.
- **Fix.** It looks for both. Of 60 generated ledgers, 24 were refused and none is now. Of 60 files with rounded subtotals of signed amounts, the same 58 are refused as before.
- **Test.** `CsvTotalsTest.StoresAPostingThatIsSplitIntoHalvesOfAnOddAmount`.
- **Cost.** None.
