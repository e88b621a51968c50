# Bug 866: parameters that nothing rounds were refused as rounded

- **Found by** an independent test of the fix of bug 804, by a model. No release has it.
- **Symptom.** A template was refused if another column of the product's type was rounded. `date($1)` with a time of day got `42P18`.
- **Cause.** References were traced by type. The cast of the macro `date` has no location in the text, like an implicit one.
- **Fix.** References are traced by column through scans, projections, aggregates, windows, filters, sorts and joins, and by type only above other operators, such as a CTE or a union. A cast to `DATE` of a literal that follows `date(` is explicit.
- **Test.** `rounded_arguments.other_column_is_rounded`, `answer_table_compatibility.date_function_of_parameter`.
- **Cost.** None.
