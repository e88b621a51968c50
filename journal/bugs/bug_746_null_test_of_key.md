# Bug 746: `IS NULL` on a key made a plain total detail

- **Found by** an independent test of a supervisor's use, by a model.
- **Symptom.** `LEFT JOIN borrowers b ... WHERE b.borrower_id IS NULL` was refused, since "a group can be that of one value" of that key.
- **Cause.** A column that is always NULL counted as determined by the groups.
- **Fix.** That proof is gone (bug 686). A NULL test is permitted on every column.
- **Tests.** `AggregateGuardTest.NoConditionTestsAKey`, `AggregateGuardTest.RowsWithoutAKeyBelongToOtherCustomers`.
- **Cost.** None.
