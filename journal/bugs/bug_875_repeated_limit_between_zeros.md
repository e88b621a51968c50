# Bug 875: two readers of a LIMIT broke a tie between 0.0 and -0.0 differently (open)

- **Found by** a developer, a model, from a tester's lead.
- **Symptom.** A CTE with `ORDER BY profit LIMIT 1001` was read twice. Its rows with and without `signbit(profit)` added up to 1.
- **Cause.** Each reader evaluates its own copy. `HasTies` takes rows that differ only in the sign of a zero for identical, and no tie breaker orders them.
- **Fix.** None yet.
- **Test.** `equal_values_that_differ.repeated_limit_between_zeros` is expected to fail.
