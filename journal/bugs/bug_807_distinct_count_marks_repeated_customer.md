# Bug 807: two counts marked the only customer with two rows

- **Found by** an independent test of the guard's cells, by a model.
- **Symptom.** `SELECT score ... GROUP BY 1 HAVING count(*) > count(DISTINCT borrower)` gave the score of the only borrower with two loans. Distinct counts under two conditions likewise marked the only customer on both sides.
- **Cause.** A distinct count is a sum over customers, not over rows, so no cell of rows describes its difference from another count.
- **Fix.** The guard computes what each customer adds to each count, and tests their sums and differences as it does those of columns (`lineage/distinct_counts.h`).

| Option | Verdict |
| --- | --- |
| Withhold a difference of 1 | Misses the only customer with three rows |
| Make a distinct count beside another count detail | `count(*), count(DISTINCT customer)` by a category is a plain report |
| Also test a distinct count that is only a minimum in `HAVING` | The remedy for a withheld answer would withhold it. Such a minimum shows only that a group is small |

- **Cost.** One more grouping by the key: 3.3 GB instead of 0.39 GB on the example's loans. Carrying the loan's ID through it took 30 GB, so only identifiers with no more values than the key are. A group with exactly one repeated customer withholds the answer. A distinct count among more than 5 counts and averages is detail ([bug 869](bug_869_distinct_count_among_many.md)).
- **Tests.** `guarded_lookups_and_counts.distinct_count_marks_repeated_customer`, `AggregateGuardTest.NoDistinctCountMarksACustomer`.
