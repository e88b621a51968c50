# Bug 1019: `CAST(amount * $1 AS NUMERIC)` is refused for a parameter of 4 decimal digits (open)

- **Found by** the author of the fixes of bugs 1003 to 1007, a model, and confirmed by an independent test.
- **Symptom.** The statement gets `42P18`, although `(amount * $1)::numeric` runs on an answer table. Release 0.3.0 refuses it too.
- **Cause.** `ListCastOperands` takes the token before `AS` for the whole operand.
- **Rejected.** Without that refusal, a `round` of the cast in a submitted query would round twice (bug 1005), so an error would become a wrong answer.
- **Workaround.** Write `CAST((amount * $1) AS NUMERIC)`, or cast to `DECIMAL(18,6)`.
- **Tests.** `numeric_products.parameter_before_as` is expected to fail.
