# Bug 869 (open): a distinct count among many counts is detail

- **Found by** an independent test of the fixes of the guard and the rules, by a model.
- **Symptom.** `count(*), count(DISTINCT borrower)` with three more counts or averages of nullable columns needed `--allow-detail`. A batch of log format 5 that was accepted before that limit failed after the upgrade; one of release 0.3.0 finishes.
- **Cause.** The fix of [bug 807](bug_807_distinct_count_marks_repeated_customer.md) tests each signed sum of the counts per customer. Those triple with each count, so it admitted only 4.
- **Partial fix.** The limit is 5, which covers the reported queries with 80 cells instead of 26.
- **Failed attempt.** With a limit of 6, a test of one report of 5 counts and one of 6, over 900 rows, did not finish in 100 seconds on a loaded machine. Testing only pairs would reopen bug 807 for three counts.
- **Tests.** `guarded_lookups_and_counts.distinct_count_among_five_counts`; `distinct_count_among_six_counts` is expected to fail.
