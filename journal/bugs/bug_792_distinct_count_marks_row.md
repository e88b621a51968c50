# Bug 792: a distinct count of a category marked a chosen row's group

- **Found by** an independent test of the guard's allow-list, by a model.
- **Symptom.** With one borrower of bank 3 on a list of bank 1's, `HAVING count(DISTINCT bank) >= 2` gave that borrower's score.
- **Cause.** The guard took any distinct count for `count(*)`, but one row with a rare value changes it.
- **Fix.** Only a declared identifier has a distinct count. Any other is detail.
- **Tests.** `guarded_cells.distinct_count_marks_chosen_row`.
- **Cost.** `count(DISTINCT bank) >= 3` needs `--allow-detail`. Bytes were not measured.
