# Bug 875: two readers of a limit or window broke a tie between 0.0 and -0.0 differently

- **Found by** a developer, a model, from a tester's lead.
- **Symptom.** A CTE with `ORDER BY profit LIMIT 1001` was read twice. Its rows with and without `signbit(profit)` added up to 1. `row_number()` was inconsistent too.
- **Cause.** Each reader evaluates its own copy. `HasTies` takes rows that differ only in the sign of a zero for identical, and no tie breaker ordered them.
- **Fix.** If the query reads the sign of a zero, `UnifyRepeatedSubplans` also breaks ties by the sign of each DOUBLE column. [Bug 885](bug_885_two_readers_of_distinct_zero.md) extends this to other copies and types.
- **Tests.** `equal_values_that_differ.repeated_limit_between_zeros` and `.repeated_window_between_zeros`.
- **Cost.** One more bit of sort key per DOUBLE column in such a query. `plan_costs.csv` does not change.
