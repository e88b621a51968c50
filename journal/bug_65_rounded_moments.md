# Bug 65: Rounded or compared moments fell on the other side of a tie (partly fixed)

- **Found by:** an earlier session, which documented it; reproduced by an independent test, by a model.
- **Symptom:** `round(stddev_pop(x), 2)` of 36.84, 37.83, 36.84, 37.83 was 0.5, and is 0.49 in DuckDB for every order. `corr >= 1` of three collinear
  points differed too.
- **Cause:** Tercet computed the exact moments of the DECIMAL values. DuckDB casts each to DOUBLE first, and the cast's error often exceeds that of
  its Welford updates. In a simulation of 300 tied groups each of 4, 6, 8 and 12 rows, all orders agreed in 194, 148, 117 and 71. The exact decimal
  result differed in 86, 62, 43 and 32 of those, and the exact result of the cast values in none. For collinear points, all orders agreed on `corr >=
  1` in 108 of 300 groups of three rows, 10 of four, 6 of five, and none of six or seven.
- **Fix:** Where the last bit matters, `moment_rounding.cc` adds the first-order effect of the casts to the exact co-moment. Up to three rows follow
  from a group's extremes and sums, and repeat Welford's updates. `corr` and `regr_r2` then use DuckDB's final formula. **Open:** DOUBLE arguments,
  and arguments that read several tables or secret aggregates, keep the old result, and regressions of four or more rows can still differ by a last
  bit.
- **Failed attempts:** The exact result of the cast values alone: 13 of the 108 groups of three have `corr < 1` in every order. Welford's updates on
  all rows take one division per row in sequence, so they were not built. The middle of three DOUBLE values does not follow from their sum.
- **Tests:** `known_bugs.rounded_standard_deviation`, `known_bugs.compared_correlation`, `double_results.rounded_deviations_at_ties`,
  `double_results.compared_moments_of_small_groups`. Expected to fail: `double_results.rounded_deviations_of_double_columns` (1 of 60 groups).
- **Cost:** No line of `plan_costs.csv` changed. Such a call adds two extremes and up to six DOUBLE sums; not measured.
