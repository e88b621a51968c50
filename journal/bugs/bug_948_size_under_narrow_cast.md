# Bug 948: an approved size was measured under a narrow `TRY_CAST`

- **Found by** an independent test of the fix of [bug 904](bug_904_size_under_narrow_range.md), by a model.
- **Symptom.** `TRY_CAST((amount - 4711.13) * 10000 AS TINYINT) IS NOT NULL` published a bound for the rows of the only customer with that amount.
- **Cause.** The cast counted as monotonic, although it is NULL outside of a narrow range.
- **Fix.** `TRY_CAST` and `TRY` are off the allow-list (`DeriveFractionShape`).
- **Cost.** Under a test of either on a fraction, a relation has the bounds of its input.
- **Tests.** `size_of_single_amount.narrow_range_of_amount`, `SizeStatisticsTest.NoStatisticCountsTheRowsOfAChosenAmount`.
