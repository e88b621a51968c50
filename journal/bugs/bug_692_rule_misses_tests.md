# Bug 692: a disclosure rule missed a test in a subquery, or of a name

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** Under `min_count = 10`, a `CASE` on a `unique` key in a subquery gave one loan's amount, and `FILTER (lei <> 'LEI77')` one customer's total.
- **Cause.** Cells were formed only from tests of identifiers in the calls themselves.
- **Fix.** Every condition under which a value is summed or counted forms cells, through projections, and each cell needs enough contributors with a nonzero value. The difference of two summed values is judged too, which covers inner aggregates and unions. Two occurrences of a table may not differ by a test of `keys`.
- **Failed or rejected.** Crossing the conditions of all calls would remove rows for cells that no difference gives, so only those of combined values are crossed.
- **Tests.** `protected_detail.rule_ignores_key_test_in_subquery`, `protected_detail.rule_differencing_by_name`, `DisclosureRulesTest.NoDifferenceOfSumsRestsOnOneContributor`.
- **Cost.** One more grouping by contributor for each set of conditions.
