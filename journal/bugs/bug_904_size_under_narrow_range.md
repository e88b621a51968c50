# Bug 904: an approved size was measured under a narrow range of a DECIMAL or DOUBLE

- **Found by** a model that read the fix of [bug 848](bug_848_size_under_function_of_id.md), and confirmed on running nodes.
- **Symptom.** Under `size_disclosure = "approved_queries"`, `abs(amount - 4711.13) < 0.001` published a bound for the rows with that amount, which `amount = 4711.13` does not. It described a customer that alone has that value, in more than 65,536 rows.
- **Cause.** Of the tests of a fraction, only an equality with constants counted as a selection (`CanSelectIdentifier`).
- **Failed attempt.** With the allow-list for integers, `amount % 1000 = 0` and `ln(amount) > 15` lost their statistics, which two tests of `SizeStatisticsTest` require. Refusing only `abs` would leave `BETWEEN` and `(x - c) * (x - c)`.
- **Fix.** Fractions have an allow-list of their own (`lineage/fraction_selection.h`): thresholds that differ by more than 1% and 10 values, or one threshold of a monotonic function, and a remainder by a power of ten that is compared with 0.
- **Cost.** Under any other test, such as `amount * rate BETWEEN 1 AND 9`, a relation has the bounds of its input.
- **Test.** `size_of_single_amount.narrow_range_of_amount`, `SizeStatisticsTest.NoStatisticCountsTheRowsOfAChosenAmount`.
