# Bug 623: a plan above a limit fell back to another meaning

**Found by** an independent test of the documented limits, by a model. One byte above `limits.max_bytes`, `first(currency), first(amount)` returned JPY 100, a row that did not exist, and a subquery's `ORDER BY` was lost.

**Cause.** After a refusal, `PlanSearch::TryFallbackPlans` searched again without the answer's order, and then for a second import without common tie breakers and without the order of `any_value` and unions. A report thus changed its answer on the night when its tables passed the limit.

**Fix.** Both fallbacks and the second import are deleted. The query is refused, with the limit and the plan's operators.
The fallback also served a union whose branches one owner each orders by an `INTERVAL` (bug 454). That owner now shares a rank instead, so the order holds.

**Tests.** `plans_above_limits.first_calls_above_limit` and `.subquery_order_above_limit`. `DifferentialOrderTest` runs each query again one byte below its plan; with the compiler of 0.3.0, 19 of its 20 queries are wrong.
`any_value_with_subtotals.key_that_may_repeat` and a case of `unshareable_subquery_order` pinned the fallback, and now require the refusal.

**Cost.** A query that ran only through a fallback is refused. No report of `plan_costs.csv` is.
