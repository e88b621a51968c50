# Bug 926: a nearly constant function hid one contributor under a rule

- **Found by** the model that fixed [bug 922](bug_922_function_hides_difference.md), while looking for the same mistake elsewhere.
- **Symptom.** Under `min_count` and `--allow-detail`, `sum(floor(days / 1e4 + 5))` beside `count(*)` describes the only contributor with another result. So does `sum(amount * if(name = 'X', 3, 2))` beside `sum(amount)`.
- **Cause.** The rule counts the contributors whose result is not 0, and no other constant.
- **First failed attempt** (1c18fc50). For each function outside an allow-list (a *step*), the rule found the result that most contributors have, and required enough others or none. Ordinary weighted reports silently lost a third of their rows ([bug 946](bug_946_weighted_sum_loses_rows.md)).
- **Second failed attempt** (e4811cc3). It skipped a step in a single sum, or beside a factor that nothing else reads. Currency-converted reports with several totals still lost their row ([bug 967](bug_967_converted_reports_lose_rows.md)), and other weights still leaked ([bug 949](bug_949_weights_hide_contributor.md)). Both attempts are reverted.
- **Rejected.** Refusing a constant within such a function's operand: another table's column or `x / x` replaces the constant, and ordinary reports would fail. Judging each constant branch: one rare risk weight would remove the row.
- **Fix.** The rule tests the cancellation itself, not the function. For each pair of totals with different weights or functions (`import/weighted_totals.h`), it removes a row if most contributors have one ratio in all their rows, and some but too few deviate (`import/ratio_tests.h`). One total minus that multiple of the other then rests on those few. [Bug 949](bug_949_weights_hide_contributor.md) is the remainder.
- **Cost.** Of 43 ordinary reports, each grouped and ungrouped under three rules, two lost groups, all with a weighted sum beside its unweighted sum and too few contributors with another weight. Under a rule on a key with 3 million rows, a pair costs about 2.5 GB: a risk-weighted sum beside its sum and count plans 6.4 GB instead of 1.7, and a report of 13 aggregates 241 GB instead of 9.5.
- **Tests.** `ruled_factors_and_remedies.nearly_constant_function`, the cases of `ruled_nearly_constant_functions`, `ruled_weight_ratios.only_group_with_rare_weight_is_removed`, `DisclosureRulesTest.ANearlyConstantFunctionHidesNoContributor` and `.RemovesARowOnlyIfAnotherTotalCancelsARareWeight`.
