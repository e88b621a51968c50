# Bug 1023: calls under different LIMITs of one ordered CTE break its ties independently

- **Found by** an independent test of the fixes of ties, by a model.
- **Symptom.** `string_agg(id)` over `LIMIT 3` and `string_agg(amount)` over `LIMIT 4` listed the tied rows in different orders. Release 0.3.0 has it.
- **Cause.** The fix of bug 990 shares an order only if a call reads it, and did not count a call above a `LIMIT`.
- **Fix.** Such a call counts, unless all readers use repetitions of one `LIMIT`.
- **Cost.** That of bugs 990 and 1025, for these queries too. `plan_costs.csv` is unchanged.
- **Tests.** `ties_under_limits`.
