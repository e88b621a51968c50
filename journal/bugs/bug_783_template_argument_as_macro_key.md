# Bug 783: a template whose key is a macro of its parameter is refused for PostgreSQL clients

- **Found by** an independent test of the fixes of macros and clients, by a model.
- **Symptom.** `GROUP BY scenario($code)` runs with `run --param`, but a client gets `42501`. 0.3.0 answered it.
- **Cause.** The fix of bug 627 writes `coalesce` around the bound literal, which the approved template lacks.
- **Open.** That fix stays, since it ends wrong answers. Writing `coalesce` in the template too would end its approvals.
- **Test.** `approved_text_variants.argument_as_macro_key`, expected to fail.
