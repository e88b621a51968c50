# Bug 990: a window and a later reader of its order break the same ties independently

- **Found by** an independent test of the clients, by a model.
- **Symptom.** On a subquery ordered by a key with ties, `last` of a running sum was 305 where the total is 523, and `LIMIT 3` above `row_number()` kept the positions 1, 2 and 6. Likewise `first(x)` and `LIMIT 1` on one CTE or repeated subquery selected different rows. Release 0.3.0 has the former; the latter was not tried there.
- **Cause.** The importer passed on only the keys of an order. Each window, limit and call then broke the ties by its own columns.
- **Fix.** A window that depends on the order of peers appends its `row_number()` to the order of its result. An order that a call shares with another reader gets a `row_number()` too (`shared_orders.h`), whose copies `UnifyRepeatedSubplans` gives one result. A unique order gets neither.
- **Cost.** One more sort key after such a window, and a sort of all rows for a shared order. `plan_costs.csv` is unchanged.
- **Tests.** `ties_after_windows`.
