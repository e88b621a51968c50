# Bug 845: an equality that reads the sign of a zero split a group

**Found by** an independent test of the compiler, by a model. `WHERE side = signbit(profit)::INTEGER GROUP BY profit` counted 3,000 of 6,000 rows. Joins on such an equality were wrong too.

**Cause.** The analysis of dependencies took the operand's columns to determine the other side, although 0.0 and -0.0 are one value of a group. `min(side)` then became a group key.

**Fix.** Only the row determines such an operand, or whether a left join pads. A search for the same assumption found five more places: a subquery's order within groups (`first(signbit(x))` was wrong), a hoisted denominator, an additive distinct count, a window's removed tie breaker, and a DOUBLE that is cast to FLOAT or put in a list.

**Tests.** `equal_values_that_differ.equality_with_sign_of_zero`, `.ordered_sign_of_zero` and `.tie_breaker_between_zeros`. The denominator and the distinct count come from reading, and have no test.

**Cost.** A window whose result shows a DOUBLE keeps its tie breaker: `insurance` q20 plans 145 GB instead of 138 GB. No other report in `plan_costs.csv` changes.
