# Bug 1015: an approved size was measured under a filter that fails beyond a chosen amount

- **Found by** an independent test of the guard, by a model. 0.3.0 has it too.
- **Symptom.** `sqrt(amount - 4711.125) > 0.1` and `(amount * 1000 - 4711130)::TINYINT > 100` published a bound for all rows but those of the only customer with the amount 4711.13.
- **Cause.** A row on which a filter fails counts as selected, so the error is a second threshold. `DeriveFractionShape` took such a function for monotonic.
- **Fix.** After bugs 904, 948 and [994](bug_994_size_under_nan_threshold.md), no value that can raise an error is on the allow-list (`CanRaiseError`, by its types alone).
  Allowing multiples of the column was rejected: `(x * 6.9552)::SMALLINT < 32767` also omits one narrow range, and so can an overflow.
- **Cost.** Under a test of `ln(x)`, or of a DECIMAL product that can overflow its type, a relation has the bounds of its input; a cast to DOUBLE avoids the latter. No plan of the workloads changes.
- **Tests.** `size_of_single_amount.narrow_range_of_amount`, `SizeStatisticsTest.NoStatisticCountsTheRowsOfAChosenAmount`, in which three conditions are no longer measured.
