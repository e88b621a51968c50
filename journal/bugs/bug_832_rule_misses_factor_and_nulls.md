# Bug 832: a disclosure rule missed a factor in a subtotal, and the NULLs of a count

- **Found by** an independent test of the core, by a model.
- **Symptom.** Under `min_count = 5`, `sum(due) - 1000 * sum(paid)` over subtotals of `paid * 0.001` gave the arrears of one customer. `count(*) - count(closed)` gave the labels of the only open loan.
- **Cause.** The rule judges the differences of the last aggregate's arguments without their factors, but did not see a factor below an inner aggregate. The fix of [bug 790](bug_790_count_of_column.md) covered only the guard.
- **Fix.** The differences are also judged without the inner factors ([bug 859](bug_859_subtotal_factors_refused.md)). A count or an average of a nullable column of the table has the condition `IS NOT NULL`.
- **Cost.** Under a rule, `count(*), avg(x)` loses the rows of groups in which some, but fewer than `min_count`, contributors have a NULL, and needs one more grouping.
- **Test.** `guarded_cells.rule_misses_factor_and_nulls`.
