# Bug 1035: an approved size was measured under `round` of a DOUBLE that overflows at a chosen amount

- **Found by** an independent test of the fix of [bug 1015](bug_1015_size_under_failing_filter.md), by a model. 0.3.0 has it too.
- **Symptom.** `round(amount * 3.815839e304, -1) > 1.797691e308` published a bound for the rows of the only customer with the amount 4711.13.
- **Cause.** DuckDB's `round(inf, -1)` is 0, so the overflow is a second threshold. `DeriveFractionShape` took each `round` for monotonic.
- **Fix.** `round` of a DOUBLE is on the allow-list only without a digit count, or with a literal one of at least 0.
- **Cost.** Under a test of any other `round` of a DOUBLE, a relation has the bounds of its input.
- **Tests.** `size_of_single_amount.narrow_range_of_amount` and `SizeStatisticsTest.NoStatisticCountsTheRowsOfAChosenAmount`.
  The latter now also runs on a DECIMAL(12,2): on its DECIMAL(18,2), the fix of bug 1015 excluded most conditions before the rules that they test.
