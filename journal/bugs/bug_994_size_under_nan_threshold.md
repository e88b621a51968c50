# Bug 994: an approved size was measured under a NaN threshold

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** `(amount - 4711.13) / 0 > 'inf'::DOUBLE` published a bound for the rows of the only customer with that amount.
- **Cause.** Each product and quotient counted as monotonic. With an infinite factor or a divisor of 0, it is NaN where its operand is 0, and NaN exceeds all other values.
- **Fix.** After [bug 904](bug_904_size_under_narrow_range.md) and bug 948, the allow-list shrinks (`DeriveFractionShape`). Only the column, its absolute value, and their casts and multiples may be multiplied or divided,
  so no chosen value can become 0 first. Testing the constants was rejected: a factor can be a column, and `exp(-greatest((x - 4711.13) / 0, 0)) > 5` has finite constants only.
- **Cost.** Under a test of a product such as `(x - 5) * rate`, a relation has the bounds of its input. No plan of the workloads changes.
- **Tests.** `size_of_single_amount.narrow_range_of_amount`, `SizeStatisticsTest.NoStatisticCountsTheRowsOfAChosenAmount`.
