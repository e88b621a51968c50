# Bug 804: a parameter inside an expression was rounded beside a wide sum

- **Found by** an independent test of the fixes of capacity, by a model.
- **Symptom.** `greatest(sum(x), $1 + 12)` with 0.004 gave 12.00. Also, a literal that equalled the parameter and was rounded refused the statement.
- **Cause.** The fix of bug 640 inspected only casts of constants, and matched a constant to a parameter by its text. It also saw nothing if a statement on answer tables had `current_date` or the alias `answers`, since it bound another text than the execution. `run --param` had no check.
- **Fix.** `FindRoundedParameter` identifies a parameter's constants by binding again with another value. It follows their fraction digits through expressions and operators to every implicit cast to an exact type. Parameters bind against the tables and macros of the execution. Admission applies the same check to a template's arguments.
- **Rejected.** Raising a parameter's scale and comparing the casts misses `$1::DECIMAL(18,6)`. Locations in the text are unreliable, since a cast without effect moves that of its operand.
- **Test.** `changing_answer_tables.parameter_in_expression_beside_wide_sum` and `rounded_parameter_in_other_forms`; `approved_text_variants.argument_beside_wide_sum`.
- **Cost.** A child process for a `DOUBLE` parameter or a template's argument with a fraction. The count of digits is a bound: `$1 * 100` with 0.004 is refused beside a sum of two digits, and so is a rounded column that has the type of a value computed from a parameter.
