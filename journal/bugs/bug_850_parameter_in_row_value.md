# Bug 850: a parameter inside a row value was rounded

- **Found by** an independent test of the fixes of the clients, by a model.
- **Symptom.** With a sum of 380.00 and the parameter 380.004, `(total, name) = ($1, 'x')` returned the row. A template with such a `HAVING` released the group. On answer tables, the fix of bug 638 had turned a refusal into this.
- **Cause.** The check of bug 804 knew no scale for a `STRUCT` or a list, so a cast between two of them never counted as a rounding.
- **Fix.** `CountKeptDigits` compares the members' types, at any depth. Its first version refused a NULL member, which a second independent test found.
- **Test.** `changing_answer_tables.parameter_in_row_value`, `approved_text_variants.argument_beside_wide_sum`.
- **Cost.** The check does not know which member is the parameter, so it also refuses a row in which another member is cast to fewer digits than the parameter has.
