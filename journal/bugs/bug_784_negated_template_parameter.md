# Bug 784: a template with `-$x` was refused for PostgreSQL clients

- **Found by** an independent test of the fixes of macros and clients, by a model.
- **Symptom.** A client got `42501` for `BETWEEN -$bound AND $bound`.
- **Cause.** The parser folds `-3` into one constant, while the template's plan has a negation.
- **Fix.** `PlanOutline` takes the negation of an exact constant for a constant, if the result fits its type. An unsigned parameter wraps, and still does not match.
- **Test.** `approved_text_variants.negated_parameter` and `negated_unsigned_parameter`.
