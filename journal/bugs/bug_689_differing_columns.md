# Bug 689: the difference of two sums gave one row's value

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** `sum(amount) FILTER (p) - sum(paid) FILTER (p)` gave the one loan in arrears under `p`. `sum(amount) - sum(paid)` gave the one loan whose `paid` is NULL.
- **Cause.** The rows in which two columns differ were counted per group, with `<>`, and only for columns of one type.
- **Fix.** Each signed sum of up to 4 summed columns is counted in each cell, with NULL as 0, in a common type (`lineage/divisions.h`). Disclosure rules judge the same totals.
- **Failed or rejected.** DECIMAL(38) as the common type overflowed on HUGEINT extremes, which the corpus test found.
- **Tests.** `guarded_values.differing_row_in_one_cell`, `guarded_values.null_does_not_count_as_difference`, `AggregateGuardTest.NoDifferenceIsolatesARow`.
- **Cost.** See [the allow-list](../guard_allow_list.md#cost).
