# Bug 1017: a widened `NUMERIC` cast exposes the binary error of a product (open in part)

- **Found by** an independent test of the fixes of bugs 1003 to 1007, by a model.
- **Symptom.** With the float 0.5 and a `DECIMAL(38,18)` column, `round((amount * $1)::numeric, 2)` was a cent low in 250 of 1,000 rows. Release 0.3.0 is right in all of them.
- **Cause.** The fix of bug 1003 gave the cast of a `DOUBLE` product the scale of the exact one, up to 18. So 61728.005 became 61728.004999999993675776.
- **Fix.** The cast of a `DOUBLE` keeps at most 6 decimal digits as the argument of a `round` to at most 3. Elsewhere it is widened only up to 8, and gets `42P18` beyond that, unless the parameter itself has more than 8, as `1 / 1.0837` does.
- **Cost.** Outside such a `round`, a short float parameter is refused beside a column with a large scale. Inside, a value within 0.0000005 of a tie counts as that tie.
- **Open.** A `DOUBLE` has about 16 digits, so a tie can still turn if the product exceeds about 10^9, or 10^7 with 8 decimal digits. At 10^10, 3 of 1,000 rows are a cent off; 0.3.0 has 46 such rows for the same factor, by bug 1005. An independent test of this fix, by a model, found two more forms that 0.3.0 rounds correctly: `round((x * $1)::numeric, 3)` of a `DECIMAL(18,6)` with 0.5 is off in 5 of 4,000 rows, and `round((amount * $1)::numeric + 0, 2)` with the float `0.1 + 0.2` in 12 of 4,000.
- **Not tried.** PostgreSQL converts a `DOUBLE` with 15 significant digits. That needs a call around the operand, through which the other checks cannot follow the parameter.
- **Tests.** `numeric_products.ties_of_column_with_large_scale` and `double_product_with_large_scale`. `ties_of_large_products` is expected to fail.
