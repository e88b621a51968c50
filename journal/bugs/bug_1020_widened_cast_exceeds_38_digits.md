# Bug 1020: a widened `NUMERIC` cast fails beside a sum, or in a product (open)

- **Found by** the author of the fixes of bugs 1003 to 1007, a model, and confirmed by an independent test.
- **Symptom.** On an answer table, `sum(amount * $1)::numeric` gets `42P18` in a `UNION`, `CASE`, `coalesce`, `least` or `greatest` with `sum(amount)`, also inside `round(..., 2)`. The product of two such casts with a factor of 28 digits gets `22000`. Release 0.3.0 answers both, after it rounds each cast to 3 digits.
- **Cause.** A `DECIMAL` has at most 38 digits. DuckDB's common type with a sum has the scale of that sum, so it would round the product. Two casts of scale 18 leave their product 2 integer digits.
- **Rejected.** An exemption under `round` would have to compare the digit count with the common scale, through subqueries too. A mistake there gives a wrong answer instead of an error.
- **Workaround.** Put the `round` directly around each cast.
- **Tests.** `numeric_products.rounded_product_beside_sum` and `product_of_widened_casts` are expected to fail.
