# Bug 926: a nearly constant function hid one contributor under a rule

- **Found by** the model that fixed [bug 922](bug_922_function_hides_difference.md), while looking for the same mistake elsewhere.
- **Symptom.** Under `min_count` and `--allow-detail`, `sum(if(name = 'X', 200, 100))` or `sum(floor(days / 1e4 + 5))` beside `count(*)` described the only contributor with another result. So did `amount * if(name = 'X', 3, 2)` beside `sum(amount)`.
- **Cause.** The rule counted the contributors whose result is not 0, and no other constant.
- **Fix.** Arithmetic, roots, logarithms and the branches that read the table are on an allow-list. For any other function the rule finds the result that most contributors have, and the others must be enough or none (`FindGroupsWithVaryingStep`). An inner aggregate passes on the least and the greatest result.
- **Rejected.** Refusing a constant within such a function's operand: another table's column or `x / x` replaces the constant, and ordinary reports would fail. Judging each constant branch: one rare risk weight would remove the row.
- **What remains.** A function that is only approximately constant gives the others a small weight, which `min_count` [does not measure](../../docs/disclosure_rules.md#limits). [Bug 949](bug_949_weights_hide_contributor.md) lists the other forms.
- **Cost.** Per such function, one grouping by contributor and one by its result. A row is removed if few contributors have another result, unless nothing cancels the constant ([bug 946](bug_946_weighted_sum_loses_rows.md)).
- **Tests.** `ruled_factors_and_remedies.nearly_constant_function`, `DisclosureRulesTest.ANearlyConstantFunctionHidesNoContributor` and `.ReleasesFunctionsThatAreConstantOrVaryAmongContributors`.
