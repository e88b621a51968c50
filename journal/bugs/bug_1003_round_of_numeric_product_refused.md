# Bug 1003: a `round` of a `NUMERIC` cast of a product is refused

- **Found by** an independent test of the fixes of bugs 899, 978 and 979, by a model.
- **Symptom.** `round(CAST(sum(amount * $1) AS NUMERIC), $2::INTEGER)`, as SQLAlchemy writes it, and `round(coalesce(sum(amount * $1)::numeric, 0), 2)` got `42P18`. No release has that refusal.
- **Cause.** The fix of bug 899 widened no product with a `DOUBLE` parameter, and its exception for `round` knew only a bare digit count and a direct argument.
- **Fix.** On answer tables, `WidenNumericCasts` gives the cast the scale of its operand, wherever it stands. It finds that scale by binding each `DOUBLE` parameter as the `DECIMAL` with the same digits. Where no cast can be widened, the exception reads through casts and `coalesce`.
- **Tests.** `numeric_products.forms_of_round` and `forms_of_round_in_submitted_query`. `indirect_parameters.exact_products_on_answer_table` now expects the exact product with a float instead of the refusal.
