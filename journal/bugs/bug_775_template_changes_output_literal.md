# Bug 775: a template changes the type of a literal that is only output

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** `SELECT '007', ...` returns 7 if a template has an INTEGER there.
- **Cause.** `PlanOutline` drops the type of a constant that is no operand, and compares no output types.
- **Open.** No fix has been tried. A date that a driver sends as text must still match.
- **Test.** `approved_text_variants.output_literal_of_other_type`, expected to fail.
