# Bug 789: `IN (subquery)` dropped the other table's customer key

- **Found by** an independent test of the guard's allow-list, by a model.
- **Symptom.** `account IN (SELECT account FROM accounts WHERE branch = 'Bern')` gave the total of that branch's only customer.
- **Cause.** A semi join outputs no column of its subquery, so only the matched key was counted.
- **Fix.** `IN` and `EXISTS` are detail if a private table of the subquery has another identifier in `keys`.
- **Tests.** `guarded_cells.subquery_drops_customer_key`.
- **Cost.** Such a query needs a join or `--allow-detail`. Bytes were not measured.
