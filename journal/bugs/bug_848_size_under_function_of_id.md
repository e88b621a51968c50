# Bug 848: an approved size showed one account's row count under a function of its ID

**Found by** an independent test of the privacy guards, by a model. `account::VARCHAR LIKE '4711'` and `abs(account - 4711) < 1` published the bound 163,840 for 150,000 rows.

**Cause.** After [bug 693](bug_693_size_of_integer_customer.md), an undeclared integer or TIMESTAMP was still measured under every test that the analysis did not recognize.

**Fix.** An allow-list: such an integer is measured only under a join, a NULL test, a small remainder or a wide range, and a TIMESTAMP also under a test of its date.

**Rejected.** Without the exception for dates, `payments` lost three statistics.

**Tests.** `EntitySelectionTest.AnUndeclaredIntegerIsMeasuredOnlyUnderListedTests` and `.AnUndeclaredTimestampIsMeasuredOnlyUnderListedTests`.

**Cost.** Other filters on a many-valued integer, including `quantity > 0`, are planned with the size of their input. Bounds that were published stay in the log.
