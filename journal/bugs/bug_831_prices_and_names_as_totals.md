# Bug 831: price lists, and small sums beside `All Risks`, are refused as totals (open)

- **Found by** an independent test of the fix of [bug 655](bug_655_totals_above_last_rows.md), by a model.
- **Symptom.** 2 to 5% of generated lists of six prices times a quantity need `--total-row keep`. So does a file in which `All Risks,7` follows 3 and 4.
- **Cause.** Both the check of sums and that of a final mean take the digits of a number for its improbability, although such a column has only a few dozen values. In 100 such lists, all 3 refusals came from the mean. A text with the word All is a label like Total.
- **Failed attempt.** Three exemptions: for a final mean that another row has, for a sum below the maximum of a column of repeated numbers, and for a name with All beside a small or round sum. They also stored true totals ([bug 855](bug_855_exemptions_stored_subtotals.md)), which is worse than a refusal, and are deleted.
- **Why no exemption is sound.** Both test files are also true summaries, byte for byte: `All Risks,7` may be the total of fire and theft, and the last price the mean of the list. `RefusesSmallOrRoundSubtotalsWhoseNameHasAll` and `RefusesAFinalMeanAlsoIfAnotherRowHasIt` require the refusal of the same rows. A ledger is likewise refused if one of its first 512 postings equals the sum of the earlier ones of its entry, and no other has that amount.
- **Workaround.** Declare `--total-row keep`, as the message says.
- **Test.** `files_like_reports.name_with_all_beside_small_sum` and `last_price_equal_to_mean` are expected to fail.
