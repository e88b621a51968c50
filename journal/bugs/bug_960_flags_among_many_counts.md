# Bug 960 (open): several flags beside a distinct count mark one customer among many counts

- **Found by** the model that fixed [bug 959](bug_959_flag_among_many_counts.md).
- **Symptom.** Under default terms, in a row with more than 5 counts and summed flags, `count(*) - count(DISTINCT customer)` minus two subtotals of a flag counts the only customer without a first loan. It shows a count, not an amount.
- **Cause.** Of that many, `ListSignedSums` combines a distinct count and one flag only with each other and with the count of all rows.
- **Failed attempt.** Testing all triples misses this combination of four, and its cost is quadratic. The number of all signed sums triples with each count.
- **Not tried.** Treating a flag as a conditional count in `TestRepeatedRows`.
- **Test.** `guarded_flag_among_counts.two_flag_totals_beside_four_counts`, expected to fail.
