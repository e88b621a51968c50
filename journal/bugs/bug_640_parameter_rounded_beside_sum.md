# Bug 640: a parameter was rounded in `greatest(sum(x), $1)`

- **Found by** an independent test of the admitted limits, by a model.
- **Symptom.** 0.004 became 0.00.
- **Cause.** A sum has 38 digits, so the common type keeps its scale. Only explicit casts were checked.
- **Fix.** The child that binds the statement for its widening casts also looks for an implicit cast that drops a digit of a parameter, which gets `42P18`.
- **Test.** `changing_answer_tables.parameter_beside_wide_sum`.
- **Cost.** One more binding for an untyped parameter with a fraction.
