# Bug 989: `regr_count` showed one contributor's NULLs under a rule

- **Found by** an independent test of the disclosure rules, by a model, as a lead.
- **Symptom.** Under `min_count`, `count(*) - regr_count(fee, days)` gave the row count of the only contributor with a NULL fee.
- **Cause.** The rule did not list `regr_count` among the counts whose conditions form cells.
- **Fix.** It is judged as the count of the rows in which neither argument is NULL (`MakePairCount`), and `approve` names those columns. `approve` no longer names a column under `coalesce(x, 0)`, whose NULLs remove no row.
- **Tests.** `DisclosureRulesTest.JudgesTheNullsThatRegrCountSkips` and `ruled_weight_ratios.weights_and_nulls_are_described`.
