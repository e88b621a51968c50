# Bug 783: a template whose key is a macro of its parameter was refused for PostgreSQL clients

- **Found by** an independent test of the fixes of macros and clients, by a model.
- **Symptom.** `GROUP BY scenario($code)` ran with `run --param`, but a client got `42501`. 0.3.0 answered it.
- **Cause.** The fix of bug 627 writes `coalesce` around the bound literal, which the approved template lacks. The template's output then binds to the group key, and the statement's to a constant.
- **Fix.** Matching permits that `coalesce` before a literal's parentheses. The comparison of the plans ignores a `coalesce` of one operand, and takes a reference to a constant key of a single grouping set for the constant.
- **Rejected.** Writing `coalesce` in the template too would end its approvals.
- **Test.** `approved_text_variants.argument_as_macro_key`.
