# Bug 636: a template's column without an alias was NULL for earlier dates

- **Found by** an independent test of a supervisor's nightly work, by a model.
- **Symptom.** Each night turned the previous night's value into NULL.
- **Cause.** Such a column is named after its expression with the bound arguments, and answers were matched by name.
- **Fix.** `MatchColumns` also matches names that differ only in the values that one parameter has in the two answers. The position decides first, since a constant can equal an argument.
- **Rejected.** Taking the only similar name first: on the date on which two expressions are equal, it chose the wrong column.
- **Failed attempt.** The first fix compared the tokens of any two names. An independent test of the fix, by a model, got another column's values under `[0,30)_2027`. Only templates now qualify, and the comparison is by bytes: `similar_names_without_template`.
- **Test.** `changing_answer_tables.template_column_without_alias`.
- **Cost.** None. The earlier dates return without a rerun.
