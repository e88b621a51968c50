# Bug 496: `kurtosis` of years on shares differed in the third digit

- **Found by** an independent test of the answers, by a model. `c6e175e` has it too.
- **Symptom.** 26 of 1,200 groups of 4 to 43 years differed from DuckDB, by up to 2%. Ten equal fractions had a skewness of -94371840.
- **Cause.** DuckDB subtracts `pow(sum, 4)`, which magnifies its last bit by (mean / deviation)^4. The fourth power of each odd sum of five years is a tie, which glibc rounds either way.
  The variance of equal fractions is a rounding error, which depends on the order of the additions.
- **Fix.** Third and fourth powers are rounded from the exact product. For integers below 2^21, a circuit then applies the C library's deviations, which the compiler finds by calling `pow`:
  5,150 fourth powers and 53,847 cubes. Likewise for `pow(1 / n, 3)` up to 4,096 rows. A group of more than five equal `DOUBLE` or fractional `DECIMAL` values counts as constant.
- **Rejected.** Exact central moments. They differ from DuckDB's result in nearly every such group: -3.0813 for -3.0895.
- **Limit.** Other sums keep the correctly rounded power, which is bug 66. A window does not detect equal fractions.
- **Tests.** `kurtosis_of_years.five_years`, `small_powers.*`.
- **Cost.** Such a plan now depends on the processor, as constants and domain lookups of these functions already did. Without fused multiply-add, glibc 2.36 gives 3,279 other fourth powers.
  A batch with such a query therefore fails, with "the plan differs", if only some nodes have that instruction.
  On `examples/nightly`, hybrid, the `kurtosis` of years per counterparty fell from 283 to 239 GB, because a product replaces a logarithm and an exponential. The `skewness` of amounts by sector rose from 22.9 to 25.2 GB.
