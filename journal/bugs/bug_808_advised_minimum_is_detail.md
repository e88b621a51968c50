# Bug 808: the advised minimum count is detail for a key of the recipient's table (open)

- **Found by** an independent test of the guard's cells, by a model.
- **Symptom.** A withheld answer advises `HAVING count(DISTINCT customer) >= 3`, which is detail if `customer` is a column of the recipient's table.
- **Cause.** Since the fix of bug 793 that key counts as a customer, but a distinct count is permitted only of hidden columns.
- **Fix.** None yet.
- **Test.** `guarded_lookups_and_counts.advised_minimum_is_refused` is expected to fail.
