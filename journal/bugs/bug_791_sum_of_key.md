# Bug 791: a sum of a key named each group's members

- **Found by** an independent test of the guard's allow-list, by a model.
- **Symptom.** With borrowers 1, 2, 4, ... on a watch list, the bits of `sum(borrower)` gave each one's score.
- **Cause.** Any numeric column could be summed.
- **Fix.** A sum or average of a declared identifier or of the owner column is detail.
- **Tests.** `guarded_cells.sum_of_key_identifies_group_members`.
- **Cost.** Such a query needs `--allow-detail`. Bytes were not measured.
