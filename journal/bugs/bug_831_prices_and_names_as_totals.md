# Bug 831: price lists, and small sums beside `All Risks`, were refused as totals

- **Found by** an independent test of the fix of [bug 655](bug_655_totals_above_last_rows.md), by a model.
- **Symptom.** 2 to 5% of generated lists of six prices times a quantity needed `--total-row keep`. So did a file in which `All Risks,7` followed 3 and 4.
- **Cause.** Both the check of sums and that of a final mean took the digits of a number for its improbability, although such a column has only a few dozen values. In 100 such lists, all 3 refusals came from the mean. A text with the word All was a label like Total.
- **Fix.** A mean is no sign by itself if another row has that number and the column's first 512 numbers have at most 64 values. In a column with a quarter of repeated numbers, a sum below its maximum has the odds of the number of values. A name with All is a label only beside a sum of three digits, or the sum of all other rows.
- **Remaining.** Of lists of 10 rows, which show few repetitions, the check of sums refuses up to 1.3%, against 1.7% before; of 40 rows, up to 0.1% against 0.6% (1,000 files for each of 24 sets of prices and quantities). `All Risks,7` beside only 3 and 4 has two readings, and stays refused.
- **Test.** In `CsvTotalsTest`: `StoresALastPriceThatIsTheMeanIfAnotherRowHasIt`, `RarelyFindsATotalAmongPricesTimesAQuantity`, `TakesANameWithAllForALabelOnlyBesideALargeSumOrThatOfAllRows`.
- **Cost.** An unlabelled mean or subtotal that is one of such a column's ordinary values is stored, as is `All North,7` below 3 and 4 in a longer file ([bug 797](bug_797_subtotal_without_conclusive_sum.md)).
