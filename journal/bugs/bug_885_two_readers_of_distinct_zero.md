# Bug 885: two readers of a `DISTINCT` see both 0.0 and -0.0 (open)

- **Found by** an independent test of the fixes of the compiler, by a model.
- **Symptom.** The only row of `SELECT DISTINCT profit` is counted under `signbit(profit)` and under its negation.
- **Cause.** By reading: a filter on a group key moves below the aggregate although it reads the sign, and `CanHaveSeveralResults` does not list such an aggregate.
- **Attempts.** None yet. It is the fourth bug of this kind, after 845, 870 and 875, so a group key should rather have one sign of zero wherever a query can read it.
- **Tests.** Two cases of `distinct_zeros`, expected failures.
