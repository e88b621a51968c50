# Bug 621: two references to one CTE saw different sums

**Found by** an independent test of numerics, by a model. `SELECT total, (SELECT max(total) FROM totals) FROM totals ORDER BY total` gave 0.0 and -4.9e-15 for one group.

**Cause.** `relax_terms` and `hoist_denominators` decided for each copy of the subplan separately. `ORDER BY` kept the roundings of one copy only.

**Fix.** The pass is deleted, so every term is rounded as the reference rounds it. [Bug 625](bug_625_large_quotient_sum.md) has the options and the cost.

**Tests.** `large_quotient_sums.references_to_one_sum_agree`, and `DifferentialTermsTest`, whose four seeds find this bug with the compiler of 0.3.0.
