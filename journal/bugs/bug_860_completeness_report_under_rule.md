# Bug 860: a rule removed every row of a completeness report

- **Found by** an independent test of the fixes of the guard and the rules, by a model.
- **Symptom.** `count(*)` with the counts of five nullable columns gave no row under `min_count = 10`, although each column had at least 85 NULLs per group.
- **Cause.** The fix of [bug 832](bug_832_rule_misses_factor_and_nulls.md) made each combination of NULLs a cell that needs `min_count` contributors.
- **Fix.** Such a cell may be small if no linear combination of the counts isolates it, as in the guard ([bug 809](bug_809_plain_counts_withheld.md)). The query's own conditions are judged as before.
- **Rejected.** Releasing `count(*), avg(fee)` for a group in which 6 contributors have a NULL. The average's denominator gives the count of their rows ([bug 796](bug_796_average_shows_null_count.md)), which the rule removes if it is asked for directly.
- **Cost.** Up to 77 more counts over the cells, and one more grouping if the counts also have conditions of their own.
- **Test.** `ruled_reports.counts_of_nullable_columns`.
