# Bug 950: a function beside a nearly equal column lost rows under a rule

- **Found by** the model that fixed [bug 947](bug_947_unrelated_products_lose_rows.md). A regression of the fix of [bug 922](bug_922_function_hides_difference.md).
- **Symptom.** Under `bank = { min_count = 3 }`, `sum(ead * exp(-rate)), sum(balance)` silently has no row if `ead` and `balance` differ at one bank only, although it does not show their difference. The same holds if two sums share each other factor, as in `sum(ead * (1 - lgd)), sum(ead * pd * lgd), sum(balance)`.
- **Cause.** Only a linear factor that nothing else reads is trusted to prevent a cancellation.
- **Failed attempt.** The unique factors of bug 947 cover products, quotients and rounding. They cannot cover any function: `exp(0 * rate)` and `sign(rate)` are constant, and would hide the difference again.
- **Fix.** The unique factors are deleted. A difference of columns is judged only if the terms lose a linear dimension where it is 0, which `import/linear_dependence.h` finds by evaluating them. A function that is constant only in the data is left to the comparison of [bug 926](bug_926_nearly_constant_function.md). `sum(ln(ead))`, `sum(sqrt(ead))` and a risk-weighted sum beside `sum(balance)` had lost their rows too.
- **Cost.** Such a constant function now hides a difference in the forms of [bug 949](bug_949_weights_hide_contributor.md), as in 0.3.0.
- **Tests.** `ruled_case_weights.discounted_total_keeps_row` and `DisclosureRulesTest.JudgesTheDifferenceOfTwoColumnsOnlyIfTheTotalsShowIt`.
