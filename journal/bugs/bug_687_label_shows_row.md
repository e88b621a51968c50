# Bug 687: a group's label gave a chosen row's value

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** A count per `CASE WHEN id = 7 THEN score ELSE id // 2 END`, with `HAVING count(*) >= 3`, had one row: the score of loan 7.
- **Cause.** Labels were limited only if they read a summed column, and rows with known labels filled the group.
- **Fix.** Each label, conjunct and join key depends on one hidden column, and a label is that column, its calendar period or a condition (`lineage/plain_forms.h`).
- **Failed or rejected.** Forbidding `CASE` alone would not do: a lookup by two hidden columns, or an expression of two lookups, computes the same label. A looked-up column therefore depends on its join's key.
- **Tests.** `guarded_values.group_label_shows_chosen_row`, `AggregateGuardTest.AConditionOrALabelDependsOnOneColumn`.
- **Cost.** Bands such as `amount // 1000`, an `OR` of two columns and joins by two hidden columns need `--allow-detail`.
