# Bug 71: a correlated HAVING fails on groups that match no outer row

- **Found by** an independent test of the compiler's rewrites, by a model.
- **Symptom.** `EXISTS (... WHERE t.k = r.k GROUP BY t.k HAVING ln(sum(amount)) > 2)` failed on a key that `r` lacks.
- **Cause.** Decorrelation pulls the correlation up into the join. Later filters stayed below it, or joined it in one unordered condition.
- **Fix.** A later conjunct that can raise an error becomes a `CASE` on the pulled predicates. That includes the comparison of `IN`. A join inside the subquery whose condition can raise one is not pulled.
- **Tests.** `rewrites.failing_having_in_correlated_subquery`, `OwnerStatementsTest.ACorrelationGuardsTheOperatorsAboveIt`.
- **Cost.** No entry of `plan_costs.csv` changed.
