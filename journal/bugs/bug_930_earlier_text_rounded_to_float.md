# Bug 930: an answer table rounds an earlier date's text to the latest date's `FLOAT`

- **Found by** a review and an independent test of the fix of bug 902, both by models.
- **Symptom.** The text `0.123456789` of one date was shown as `0.12345679`, once a later date had made the column a `FLOAT`.
- **Cause.** Both answers hold text, so the check of changed types passed, and the view cast all dates.
- **Fix.** A date with a text that the cast does not reproduce gives `22000`, like any other inexact conversion.
- **Tests.** `answer_table_columns.text_becomes_float` and `earlier_values_of_retyped_column`.
