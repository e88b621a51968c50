# Bug 619: a cast of one factor of a DOUBLE sum was dropped

**Found by** an independent test of the planner, by a model. `sum(c.debt::DECIMAL(20,4) * r.weight)` across a lookup gave 5.5225 for 552.25. Release 0.2.0 was right.

**Cause.** `StripWidening` removed any cast. `aggregate_by_join_key` called it on a factor whose widening was already gone, so it removed the query's own cast, and summed the unscaled integers at the wrong scale.

**Fix.** `StripWidening` removes only a lossless conversion to the wide integer type, which no query can name. Its result has the same unscaled integer for every argument, so no caller needs a precondition.
The other helpers that look through a cast were read with their callers, outside `lineage/` and the disclosure rules: `StripLosslessCasts`, `StripInjectiveCasts`, `FindCastOperand`, the date shifts of band joins and the bounds of `RANGE` frames. Each keeps or checks the scale. `PowerSums` multiplies the casts themselves.

**Tests.** `converted_factors.cast_factor_of_weighted_sum`, and `DifferentialTermsTest`. Linked with the compiler of 0.3.0, `differential_tester --kind terms --seed-count 4` finds this bug in 6 of 80 queries.

**Cost.** No line of `plan_costs.csv` is attributed to it; see bug 625 for the lines that changed.
