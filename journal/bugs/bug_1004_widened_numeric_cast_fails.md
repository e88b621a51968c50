# Bug 1004: the widened `NUMERIC` cast overflows at 10^8, and is refused in `GROUP BY`

- **Found by** an independent test of the fixes of bugs 899, 978 and 979, by a model.
- **Symptom.** With a factor of 28 digits, a sum or comparison of `(amount * $1)::numeric` got `22000`. The same cast in an output and in `GROUP BY` got `42P18`. No release has these errors.
- **Cause.** The fix of bug 899 gave up integer digits for the scale, and replaced only the type name at the location that the plan states.
- **Fix.** The cast keeps its 15 integer digits, and at most 18 decimal digits. `ListWrittenCasts` finds the equal casts of the same `SELECT` in the syntax tree, and all are replaced together.
- **Cost.** Digits after the 18th are rounded. As before, a union or `greatest` with a sum of a smaller scale gets `42P18`; it now does for a `DOUBLE` parameter too.
- **Tests.** `numeric_products.long_factor`, `grouped_product` and `product_with_lost_scale`. `indirect_parameters.cast_of_referenced_output` now expects the exact products instead of the refusal.
