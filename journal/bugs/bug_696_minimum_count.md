# Bug 696: a group that a minimum count removed withheld the answer

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** `HAVING count(1) >= 3`, a minimum above a join, and a label test by `IN (SELECT ...)` gave *withheld* for a removed group of one row.
- **Cause.** Only `count(*)` counted as a minimum, and all conditions were dropped at a join.
- **Fix.** Any count without a condition does, also `count(DISTINCT customer)`. Conditions pass to the preserved inputs of a join, and a semi or anti join on the labels is repeated as a mark join below the guard.
- **Tests.** `guarded_values.minimum_count_of_constant`, `AggregateGuardTest.ARemovedGroupWithholdsNothing`.
- **Cost.** One more join of the groups for such a subquery.
