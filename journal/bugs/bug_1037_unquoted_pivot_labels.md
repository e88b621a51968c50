# Bug 1037: unquoted PIVOT labels that differ in letter case shared a column

- **Found by** an independent test of the fix of bug 1026, by a model.
- **Symptom.** With `IN (Aa)` on one date and `IN (AA)` on the next, column `AA` of the answer table showed the total of 'Aa'. Release 0.3.0 has it too; the fix of bug 1026 brought it back.
- **Cause.** `ListPivotLabels` took the lower-case value of an unquoted word.
- **Fix.** It takes the word as written. That has no cost.
- **Test.** `identifier_case_beside_labels.unquoted_labels`.
