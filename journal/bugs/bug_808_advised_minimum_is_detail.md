# Bug 808: the advised minimum count was detail for a key of a joined table

- **Found by** an independent test of the guard's cells, by a model.
- **Symptom.** A withheld answer advises `HAVING count(DISTINCT customer) >= 3`, which was detail if `customer` is a column of the recipient's table, or of a hidden table whose rows the join repeats.
- **Cause.** Such a key counts as a customer, but a distinct count was permitted only of columns that may be summed.
- **Fix.** A hidden key may always be counted. The recipient's may be a minimum if the groups and filters depend only on the join's key. Otherwise the advice now is to remove groups by their labels.
- **Rejected.** Permitting it always. The recipient gives one row a key of its own and all others two common ones; the only group with three keys then shows that row's hidden label.
- **Tests.** `guarded_lookups_and_counts.advised_minimum_is_refused`, `advised_minimum_of_hidden_key` and `minimum_of_own_key_marks_chosen_row`.
