# Bug 960: several flags beside a distinct count marked one customer among many counts

- **Found by** the model that fixed [bug 959](bug_959_flag_among_many_counts.md).
- **Symptom.** Under default terms, in a row with more than 5 counts and summed flags, `count(*) - count(DISTINCT customer)` minus two subtotals of a flag counted the only customer without a first loan. It showed a count, not an amount.
- **Cause.** Of that many, `ListSignedSums` combined a distinct count and one flag only with each other and with the count of all rows.
- **Failed attempt.** Testing all triples misses this combination of four, and its cost is quadratic. The number of all signed sums triples with each count.
- **Fix.** A distinct count beside a summed flag is detail among more than 5 counts and flags. The tests of pairs and triples are deleted.
- **Other thresholds.** The guard has no other test of only some combinations. It tests all signed sums of its at most 4 summed columns and flags, and all cells of its conditions; more are detail. The test of many counts without flags ([bug 869](bug_869_distinct_count_among_many.md)) covers every linear combination. `ListDivisions` still combines only pairs of more than 4 terms for disclosure rules, and so for batches that release 0.3.0 accepted.
- **Cost.** Such a report needs `approve --allow-detail`, or `count_if` in place of the flag's sum. Every summed column with at most 256 values is a flag, as is each one of a table with at most 256 rows per owner. No report of `examples/nightly` or `tests/workloads/` is affected. A batch that release 0.3.0 accepted finishes as other detail of that release does.
- **Changed tests.** In both cases of `guarded_flag_among_counts`, the query with 6 totals was expected to be withheld. It must now be refused under default terms, and exact under `--allow-detail`. `guarded_lookups_and_counts.distinct_count_among_five_counts` averaged three nullable columns of about 235 values, which is the removed form. It now requires the answer for columns with more values, and for those the refusal's cause, the answer without the distinct count, and the same values under `--allow-detail`. The refusal no longer suggests `count_if`, which cannot replace an average.
- **Tests.** Those cases, and `AggregateGuardTest.SummedFlagsBesideADistinctCountAreDetailAmongMoreThanFiveTotals`.
