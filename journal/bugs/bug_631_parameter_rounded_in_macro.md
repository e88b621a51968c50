# Bug 631: a macro's cast to `NUMERIC` rounded a parameter

- **Found by** an independent test of the clients, by a model.
- **Symptom.** 0.0004 became 0.000 without an error.
- **Cause.** The check needed the cast directly after the parameter, and the expansion has parentheses there.
- **Fix.** `ListDefaultScaleOperands` looks through parentheses.
- **Test.** `changing_answer_tables.numeric_without_scale`.
- **Cost.** None.
