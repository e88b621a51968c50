# Bug 339: a calendar's labels and a bucket of the joined date named single days

**Found by** an independent test of the fix of bug 304, by a model. `GROUP BY date_trunc('month', opened), d` passed the row-level check.

**Cause.** The test for single days counted the labels without the buckets.

**Fix.** `CountDerivedGroups` evaluates on a small public calendar all groups that its row determines, also through an inner join's equality.

**Not covered.** A private calendar, one of over 4,096 rows, buckets of the hidden date under an outer join, and a calendar below an aggregate or a window. They count by their labels alone, as in bug 304.

**Tests.** `mixed_date_parts.*`, `CountsLabelsTogetherWithDateBuckets`.

**Cost.** One DuckDB query per calendar and grouping at compile time; not measured. No report of `examples/` or `tests/workloads/` is newly refused.
