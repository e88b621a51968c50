# Bug 775: a template changed the type of a literal that is only output

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** `SELECT '007', ...` returned 7 if a template had an INTEGER there. Likewise, the sort keys `'10'` and `'9'` were ordered as numbers.
- **Cause.** `PlanOutline` dropped the type of a constant that is no operand, and compared no output types.
- **Fix.** It compares the type family of each outermost expression of every operator, and a `TIMESTAMP` output does not match a `DATE`. Text still matches a `DATE`, which has the same notation and order.
- **Test.** `approved_text_variants.output_literal_of_other_type` and `literal_that_is_no_operand`.
- **Cost.** Such a statement is refused as not approved.
