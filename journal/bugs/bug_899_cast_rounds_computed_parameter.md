# Bug 899: a cast to `NUMERIC` or `FLOAT` rounds a value computed from a parameter (open in part)

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `($1 + 0)::numeric` gave 0.123 for 0.12345, where `$1::numeric` gets `42P18`. `($1 * 2)::float` kept 32 bits.
- **Cause.** The check of these two types read only the tokens next to the parameter, and `FractionTracer` took every explicit cast to be intended.
- **Fix.** `CheckNarrowingCasts` traces each parameter that the bare cast would refuse to the casts that name such a type without a precision.
- **Failed attempt.** Checking products with a column too refused `(total * $1)::numeric`, which an existing test expects to run. That cast rounds the data's digits, as it does without a parameter.
- **Open.** `(column * $1)::numeric` rounds to 3 digits, as in DuckDB. Whether a digit is lost depends on the data, so the binding cannot tell. A wider cast would change the text that owners approve, and the described type. It has not been built.
- **Tests.** `indirect_parameters.cast_of_computed_value`. `cast_of_product_with_column` is expected to fail.
