# Bug 1002: an ordinary CSV row of the sector `Media` was refused as a mean

- **Found by** an independent test of the fix of [bug 797](bug_797_subtotal_without_conclusive_sum.md), by a model.
- **Symptom.** An invoice whose quantity was the mean of the four above made `snapshot add` refuse the file. So did a small posting of a ledger. 5 of 1,500 generated files were refused. Release 0.3.0 stores them.
- **Cause.** `media` was a word for a mean. The odds against chance were the group's standard deviation in units of the last digit, which is far too high for rounded multiples of a price and for postings that cancel.
- **Fix.** The word is dropped. The unit is the column's smallest difference if all differences are its rounded multiples, and the range is at most the number itself.
- **Failed attempt.** Allowing each difference an error of 10% of that unit stored the true mean of `mean_between_groups`, whose amounts are almost evenly spaced. Only rounding of the last digit is allowed. So multiples that are truncated to varying scales, with a name such as `Above Average`, can still be refused (bug 831): 4 of those 1,500 files are, if that name replaces `Media`.
- **Test.** In `CsvTotalsTest`: `StoresARowOfTheSectorMediaThatHasTheMeanOfTheRowsAbove`, `StoresARoundedMultipleOfAPriceThatIsTheMeanOfTheRowsAbove`, `StoresASmallPostingThatIsTheMeanOfCancellingOnes`.
- **Cost.** Above the last 8 rows, a mean with only the Italian or Spanish label `Media` is stored, as in 0.3.0. So is a single mean that is itself a multiple of the price, or that is small beside its summands (bug 797).
