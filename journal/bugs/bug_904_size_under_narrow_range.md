# Bug 904 (open): an approved size is measured under a narrow range of a DECIMAL or DOUBLE

- **Found by** a model that read the fix of [bug 848](bug_848_size_under_function_of_id.md), and confirmed on running nodes.
- **Symptom.** Under `size_disclosure = "approved_queries"`, `abs(amount - 4711.13) < 0.001` publishes a bound for the rows with that amount, which `amount = 4711.13` does not. It describes a customer that alone has that value, in more than 65,536 rows.
- **Cause.** Of the tests of a fraction, only an equality with constants counts as a selection (`CanSelectIdentifier`).
- **Failed attempt.** With the allow-list for integers, `amount % 1000 = 0` and `ln(amount) > 15` lost their statistics, which two tests of `SizeStatisticsTest` require. Refusing only `abs` would leave `BETWEEN` and `(x - c) * (x - c)`.
- **Not tried.** An allow-list of one comparison of a monotonic function, a remainder, and a range with 10 values of the column's scale.
- **Test.** `size_of_single_amount.narrow_range_of_amount`, expected to fail.
