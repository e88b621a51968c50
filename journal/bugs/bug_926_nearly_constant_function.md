# Bug 926 (open): a nearly constant function hides one contributor under a rule

- **Found by** the model that fixed [bug 922](bug_922_function_hides_difference.md), while looking for the same mistake elsewhere.
- **Symptom.** Under `min_count` and `--allow-detail`, `sum(floor(days / 1e4 + 5))` beside `count(*)` describes the only contributor with another result. So does `sum(amount * if(name = 'X', 3, 2))` beside `sum(amount)`.
- **Cause.** The rule counts the contributors whose result is not 0, and no other constant.
- **First failed attempt** (1c18fc50). For each function outside an allow-list (a *step*), the rule found the result that most contributors have, and required enough others or none. Ordinary weighted reports silently lost a third of their rows ([bug 946](bug_946_weighted_sum_loses_rows.md)).
- **Second failed attempt** (e4811cc3). It skipped a step in a single sum, or beside a factor that nothing else reads. Currency-converted reports with several totals still lost their row ([bug 967](bug_967_converted_reports_lose_rows.md)), and other weights still leaked ([bug 949](bug_949_weights_hide_contributor.md)). Both attempts are reverted.
- **Third failed attempt** (07a05c4f, reverted). For each pair of totals with different weights or functions, the rule removed a row if most contributors had one ratio, and some but too few deviated. That closed this bug's cases, but an independent test found it worse than the bug. Ordinary wide reports were refused or planned 5 to 44 times the bytes ([bug 1000](bug_1000_wide_reports_under_rule.md)), and reports on skewed data lost up to 60% of their rows. It also released differences that the rule had removed ([bug 999](bug_999_group_weight_hides_difference.md)).
- **Rejected.** Refusing a constant within such a function's operand: another table's column or `x / x` replaces the constant, and ordinary reports would fail. Judging each constant branch: one rare risk weight would remove the row.
- **Not tried.** Expanding all sums into polynomials, and testing a step only if a linear combination of the other totals equals its cofactor.
- **Warning.** `approve` says of a computed sum beside another total that the rule does not judge a rare weight (`ruled_weight_ratios.weights_and_nulls_are_described`).
- **Tests.** `ruled_factors_and_remedies.nearly_constant_function` and the cases of `ruled_nearly_constant_functions`, expected to fail. `DisclosureRulesTest.AScaledFlagHidesNoContributor` has the forms that the rule does judge.
