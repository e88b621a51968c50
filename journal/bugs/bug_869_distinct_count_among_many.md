# Bug 869: a distinct count among many counts was detail

- **Found by** an independent test of the fixes of the guard and the rules, by a model.
- **Symptom.** `count(*), count(DISTINCT borrower)` with more than three further counts or averages of nullable columns needed `--allow-detail`.
- **Cause.** The fix of [bug 807](bug_807_distinct_count_marks_repeated_customer.md) tests each signed sum of the counts per customer. Those triple with each count, so it admitted only 5.
- **Failed attempt.** With a limit of 6, a test over 900 rows did not finish in 100 seconds on a loaded machine. Testing only pairs would reopen bug 807 for three counts.
- **Fix.** Among more than 5 counts, the distinct count is taken as a count of rows minus the customers' repeated rows. Without repeated rows, the test of the counts' cells suffices. Otherwise several customers must have them, and the customers with one row must pass that test alone: a combination then counts two of those, or is a multiple of the repeated rows (`TestRepeatedRows`).
- **Cost.** That test also withholds a harmless group in which nearly all customers have several rows, so such a report still needs `--allow-detail`, as do several distinct counts among more than 5 counts. A batch of release 0.3.0 does not get the test.
- **Tests.** `guarded_lookups_and_counts.distinct_count_among_six_counts`, `AggregateGuardTest.NoDistinctCountAmongManyCountsMarksACustomer`.
