# Bug 195: A factored sum of products was infinite instead of NaN (partly fixed)

- **Found by:** a lead of an independent test, by a model; reproduced while fixing the other bugs of sums.
- **Symptom:** `sum(x * y)` across a join was `inf` for x in 0, 1 and an infinite y. DuckDB gives NaN in every order.
- **Cause:** The join splitter computes `sum(x) * sum(y)`, which hides a zero or a change of sign in x.
- **Fix:** If one factor can be infinite, the other side also shares whether it has a value that is at most 0 and one that is at least 0. **Open:** an
  infinite factor of a quotient that reads both sides, as in `l.x / r.total * r.y`.
- **Failed attempts:** Not built for such a quotient: its signs read both sides, so they would make its operands keys of the partial aggregates.
- **Tests:** `double_results.sum_of_products_with_infinity`. Expected to fail: `double_results.sum_of_scaled_quotients_with_infinity`.
- **Cost:** Two bits per partial row. No line of `plan_costs.csv` changed.
