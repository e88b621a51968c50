# Bug 838: one query whose macro call no longer fitted stopped the whole batch

- **Found by** an independent test of the clients, by a model.
- **Symptom.** After a stored macro gained a parameter, `run` submitted none of its queries, also not those without the macro.
- **Cause.** The client expands the texts, and threw one query's error for the command.
- **Fix.** It submits such a query as `REFUSED 'cause';` before its text, and admission logs that cause as its refusal. If no query expands, nothing is submitted, as before.
- **Rejected.** The unexpanded text can be valid with another meaning, as in bug 630. A new field of the request would be ignored by an earlier coordinator.
- **Test.** `macro_refusal_in_batch.macro_gains_parameter`.
- **Cost.** None.
