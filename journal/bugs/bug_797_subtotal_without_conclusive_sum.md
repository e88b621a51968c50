# Bug 797: a subtotal without a known label or a conclusive sum is stored (open in part)

- **Found by** the fix of [bug 655](bug_655_totals_above_last_rows.md), and an independent test of it, by a model.
- **Symptom.** The row was stored with exit code 0 if its summands cancelled or were all in ignored columns, if it was rounded and stood above its group or after a small first group, or if it was a mean such as `North Average` above the last 8 rows. It still is if its summands are few and small, if it is a mean without a mark or with few digits, or if it is a subtotal only in ignored columns.
- **Cause.** Ordinary rows match such sums by chance, as a ledger's postings and 3 + 4 + 2 = 9 do. Ignored columns were not parsed.
- **Fix.** Ignored fields that have only numbers are searched for the sum of all other rows. `GroupTracker` allows for rounding. Cancellation excuses a match only if another row has that amount, with either sign, or if the amount is small.
- **Failed attempts.** `GROUP Average` as a label refused names such as `30-Day SOFR Average`, and subtotals in ignored fields refused journals with an unsigned amount ([bug 856](bug_856_ordinary_csv_refused.md)). Both are undone.
- **No fix for small sums.** `Alton,3`, `Bath,4`, `York,2`, `North,9` is also the export of four towns, byte for byte, and `StoresRowsThatOnlyResembleATotal` requires such rows to be stored. A reader sees only the bytes, the schema and the declaration, so it stores both files or refuses both. Refusing every number that is the sum of its neighbours refuses most columns of small integers ([bug 661](bug_661_footer_like_row.md)).
- **Failed attempt for signed amounts.** Their subtotals are recognized only among the first 512 numbers. Without that limit, all 60 generated files with groups of 1,000 rows were refused, but so were 19 instead of 1 of 60 ledgers in which one entry in 2,000 has a posting equal to the sum of those before it. The limit stays. Telling them apart needs a further sign, such as a running sum that has been zero.
- **Fix for large groups.** Parts of 2 MB are parsed in parallel, so groups were followed only in the first. Now the sums of a later part show whether an open group may end in it (`MayEndGroupIn`). Only such a part is parsed again, keeping its numbers for `GroupTracker`. Groups whose summands cancel are not followed.
- **Fix for means.** A row with a word such as `Average`, or with an empty field, is compared with the mean of the rows up to the next such row above or below. A match counts by the group's standard deviation in units of the mean's last digit. A mean of 5.31 and 5.33 cannot count: `30-Day SOFR Average,5.32` is an ordinary row. Nor can one without a mark, since every row would be another chance.
- **Measurement.** Of 1,240 generated ordinary files (amounts, rates, prices, ratings and ledgers of 14 to 400,000 rows, with empty names and names such as `Above Average`), none was refused before or after these two fixes. Of 90 with a true `North Average` after every 10 rows, 70 instead of none are refused; the others have rates or ratings of few digits.
- **Workaround.** Export without subtotals, or declare a `--control-total` or `--control-count` of the data rows.
- **Test.** In `CsvTotalsTest`: `RefusesAnUnlabelledSubtotalOfSignedAmounts`, `RefusesARoundedSubtotalAboveItsGroupOrAfterASmallOne`, `RefusesAGrandTotalInAFieldThatTheTableLacks`, `RefusesASubtotalWhoseGroupSpansSeveralParts`, `RefusesAMarkedMeanOfAnAdjacentGroup`. `subtotal_of_few_small_numbers` and `subtotal_in_ignored_column` of `undetected_totals_and_lost_rows` are expected to fail.
- **Cost.** `tercet reference` on 2 million rows with four ignored fields of numbers took 3.07, 2.39 and 2.58 s of CPU time, against 2.29, 1.78 and 1.87 s.
