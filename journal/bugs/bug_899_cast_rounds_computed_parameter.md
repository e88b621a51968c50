# Bug 899: a cast to `NUMERIC` or `FLOAT` rounds a value computed from a parameter

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `($1 + 0)::numeric` gave 0.123 for 0.12345, where `$1::numeric` gets `42P18`. `($1 * 2)::float` kept 32 bits.
- **Cause.** The check of these two types read only the tokens next to the parameter, and `FractionTracer` took every explicit cast to be intended.
- **Fix.** `WidenNarrowingCasts` traces each parameter that the bare cast would refuse to the casts that name such a type without a precision.
- **Failed attempt.** Refusing every product with a column also refused `(total * $1)::numeric` on an answer table, whose result was exact.
- **Products with a column.** Such a product has the digits of both factors. On answer tables the cast gets the product's own scale. Owners approve the text of any other statement, so it gets `42P18`, as does a product with a `DOUBLE` column or one under `::FLOAT`. Bugs 1003 to 1005 concern a `round` around the cast, and its width.
- **Cost.** The binding cannot see the data, so a submitted `(amount * $1)::numeric` is also refused if no row would lose a digit.
- **Tests.** `indirect_parameters.cast_of_computed_value`, `cast_of_product_with_column`, `exact_products_on_answer_table` and `cast_of_product_in_submitted_query`.
