# Bug 885: two readers of a `DISTINCT` saw both 0.0 and -0.0

- **Found by** an independent test of the fixes of the compiler, by a model.
- **Symptom.** The only row of `SELECT DISTINCT profit` was counted under `signbit(profit)` and under its negation. `HAVING signbit(profit)` kept half of a group's rows. Set operations and `FLOAT` keys were wrong too.
- **Cause.** A group's key was any of its equal values, so each rewrite or copy could choose another. A filter that moved below the aggregate chose the one that passes.
- **Rejected.** Making every zero key 0.0: a group that has only -0.0, as `round(x)` gives, would differ from DuckDB and from 0.3.0. The special cases of bugs 845 and 870 concern the rows below an aggregate, which keep both zeros either way, so they stay.
- **Fix.** One analysis finds the columns that reach an expression which tells equal values apart. `DetermineGroupKeys` computes such a key from the group's rows: -0.0 only if all have it, and the `INTERVAL` or list with the greatest text. Before that pass, such a filter stays above the aggregate.
- **Failed attempt.** With the key as a `CASE` over that result, `x::VARCHAR` across owners was refused, since only owners can format a DOUBLE. They now supply the text for both signs (`text_of_key_across_owners`).
- **Ties.** The same analysis replaces the flag of bug 875. Every completed order now tells those values apart, also a `FLOAT` or an `INTERVAL`, and also in the copies that a later rewrite makes. No wrong answer was reproduced for this part, and `ties_between_equal_values` passes without it.
- **Tests.** `distinct_zeros.sign_of_distinct_zero`, `.reciprocal_of_grouped_zero`, `.filter_keeps_whole_groups` and `.set_operations_and_equalities`.
- **Cost.** One more `bool_or` per such key, unless the other keys determine it, and a second text where owners format it. A call that only owners can evaluate may read at most four such keys. `plan_costs.csv` does not change.
