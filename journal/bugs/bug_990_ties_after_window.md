# Bug 990: a window and a later reader of its order break the same ties independently

- **Found by** an independent test of the clients, by a model.
- **Symptom.** On a subquery ordered by a key with ties, `last` of a running sum was 305 where the total is 523, and `LIMIT 3` above `row_number()` kept the positions 1, 2 and 6. Likewise `first(x)` and `LIMIT 1` on one CTE or repeated subquery selected different rows. Release 0.3.0 has the former; the latter was not tried there.
- **Cause.** The importer passed on only the keys of an order. Each window, limit and call then broke the ties by its own columns.
- **Fix.** A window that depends on the order of peers appends its `row_number()` to the order of its result. An order that a call shares with another reader gets the columns that any of them reads as further keys (`shared_orders.h`), or a `row_number()` if it orders the answer. A unique order gets neither.
- **Rejected.** A `row_number()` for each shared order: `first` and `last` of all nightly loans then needed 2.7 TB instead of 3 kB.
- **Cost.** One more sort key after such a window, up to 6% more bytes in 36 sample plans. A shared order has longer keys, or one more sort if it orders the answer. Either can make the plan share every row (bug 1025). On the nightly loans, `first` of three columns in three subqueries plans 518 GB instead of 6.72 kB, as much as the three calls in one `SELECT` always did. A `LIMIT 5` in a `UNION ALL` with `last` plans 9.8 TB instead of 41.9 kB, and a `LIMIT 10` beside `first` 10 TB instead of 425 GB; both are refused. The latter on totals per counterparty plans 72.2 GB instead of 3.81 GB. `plan_costs.csv` is unchanged.
- **Tests.** `ties_after_windows`.
