# Bug 624: a DOUBLE sum that scaled a DECIMAL `CASE` failed with an internal error

**Found by** an independent test of the algebraic rewrites, by a model: `sum(CASE WHEN is_active THEN amount ELSE 0 END / 365 * 30)`.

**Cause.** `ScaleInteger` took the `exact_add(x, 0)` that converts a DECIMAL for a sum of wide integers, and descended into `x`. It gave a `CASE` wide branches, but kept its DECIMAL type.

**Fix.** `ScaleInteger` accepts any exact number, and builds every sum, `CASE` and NULL with the wide type. Stopping at the conversion was rejected, because a `CASE` that reads both sides of a join would then no longer be split by its conditions.

**Tests.** `converted_factors.decimal_case_in_double_sum`, and `DifferentialTermsTest`. With the compiler of 0.3.0, its four seeds have this error in 5 of 80 queries.

**Cost.** None measured.
