# Bug 1018: a referenced cast with a written precision is refused

- **Found by** an independent test of the fixes of bugs 1003 to 1007, by a model.
- **Symptom.** `(amount * $1)::numeric(18,3)`, or `fee::numeric(18,2)` over a subquery's product, got `42P18` with `GROUP BY 1` or a reference to its alias. So did the widened `fee::numeric` with a factor of 28 digits. No release has these refusals.
- **Cause.** A referenced cast loses its location in the plan, and so counted as an implicit one.
- **Fix.** `HasWrittenPrecision` exempts a cast if the syntax tree has it with a precision, and with the same type.
- **Tests.** `numeric_products.referenced_cast_with_precision`.
