# Bug 620: a variance that was compared with 0 selected other rows

**Found by** an independent test of numerics, by a model. On 24,000 rows, `HAVING stddev(amount / income) > 0` kept a group whose quotients were all 0.1.

**Cause.** `relax_terms` skipped the roundings of a sum that was compared with 0 if its terms could not be negative. A variance subtracts power sums, so that argument does not hold for it.

**Fix.** The pass is deleted, so every term is rounded as the reference rounds it. [Bug 625](bug_625_large_quotient_sum.md) has the options and the cost.

**Tests.** `large_quotient_sums.deviation_compared_with_zero`, and `DifferentialTermsTest`, whose four seeds find this bug with the compiler of 0.3.0.
