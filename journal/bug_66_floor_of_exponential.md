# Bug 66: `floor(exp(ln(x)))` differed by one (partly fixed)

- **Found by:** an earlier session, which documented it; reproduced by an independent test, by a model.
- **Symptom:** 438975 instead of 438976.
- **Cause:** Shares round `ln` and `exp` correctly. glibc misrounds 1 and 10 of 20,000 values, and the true value of the composition is an integer.
- **Fix:** An exponential of a logarithm on shares is refused under `floor`, `ceil`, `trunc`, `=` and `<>`, with `round(..., 9)` as the remedy.
  **Open:** the last bit itself, which still shows if an aggregate lies between the two functions, or under `<`.
- **Failed attempts:** Refusing every such function whose last bit matters would refuse `round(ln(x), 2)` and geometric means, which meet no tie in
  practice. Refusing a logarithm of an exponential refused exact results of `tests/sql/rounding`. Copying glibc's algorithm was not built: it selects
  code with or without fused multiply-add by the CPU, so DuckDB has no single result to copy.
- **Tests:** `known_bugs.floor_of_exponential`, `double_results.integer_roundings_of_inverse_functions`. Expected to fail:
  `double_results.last_bit_of_logarithm`.
- **Cost:** A new refusal. No line of `plan_costs.csv` changed.
