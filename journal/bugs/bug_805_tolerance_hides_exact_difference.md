# Bug 805: the guard's tolerance hid one row's exact difference

- **Found by** an independent test of the guard's cells, by a model.
- **Symptom.** `sum(total) - sum(principal)` over DECIMAL(38,2) gave one loan's penalty, if that was below 10^-12 of the terms.
- **Cause.** The guard compared wide DECIMALs as DOUBLEs, with a tolerance that the fix of bug 794 widened, but released exact sums.
- **Fix.** Their differences are exact. HUGEINT, and wide DECIMALs with more than 18 decimal digits, keep the tolerance.
- **Test.** `guarded_lookups_and_counts.tolerance_hides_exact_difference`.
- **Cost.** A guarded query fails if such a difference overflows 38 digits.
