# Bug 401: a query that is cancelled during its rerun counts as an answer (open)

- **Found by** an independent test of command histories under faults, by a model.
- **Symptom.** After the recipient corrects its table, the owners must consent to a second answer, although none was released.
- **Cause.** The original's output is committed, and the log cannot see that it only reports an overflow.
- **Fix.** None. The owners repeat `approve`.
- **Rejected.** Counting the rerun's outcome would let a recipient erase an answer that it has opened, by logging a rerun and cancelling it. The parties would first have to open and log the overflow bit. Neither was built.
- **Tests.** `cancelled_rerun.*`, expected to fail.
- **Cost.** None.
