# Bug 622: `sqrt` of a sum that cancels failed, or gave 7e-08 for 0

**Found by** an independent test of numerics, by a model, with quotients of 0.1 at one owner and -0.1 at the other.

**Cause.** `relax_terms` treated `sqrt` as a scaling, which keeps a relative error small. The error of a signed sum is small only relative to its terms, so its sign could change.

**Fix.** The pass is deleted, so every term is rounded as the reference rounds it. [Bug 625](bug_625_large_quotient_sum.md) has the options and the cost.

**Tests.** `large_quotient_sums.offsetting_quotients`, and `DifferentialTermsTest`, whose four seeds find this bug with the compiler of 0.3.0.
