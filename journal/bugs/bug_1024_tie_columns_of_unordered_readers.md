# Bug 1024: a sum beside first and last of an ordered CTE makes the plan share every row

- **Found by** an independent test of the fixes of ties, by a model.
- **Symptom.** `first`, `last` and a `sum` of another column of all nightly loans planned 627 GB instead of 6.55 kB. The fix of bug 990 caused it, and no release has it.
- **Cause.** The columns of all readers became sort keys, which then were too wide for the owners' local `min`.
- **Fix.** A CTE reference whose order nothing reads adds no key, nor does `sum`, `count`, `avg`, `min` or `max` beside an ordered call. They still do above a `LIMIT` or a window, whose result depends on the ties. The plan has 6.55 kB again.
- **Tests.** `shared_order_costs`, and `ties_under_limits.sum_of_limit_beside_call`.
