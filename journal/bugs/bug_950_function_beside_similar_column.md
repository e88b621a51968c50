# Bug 950 (open): a function beside a nearly equal column loses rows under a rule

- **Found by** the model that fixed [bug 947](bug_947_unrelated_products_lose_rows.md). A regression of the fix of [bug 922](bug_922_function_hides_difference.md).
- **Symptom.** Under `bank = { min_count = 3 }`, `sum(ead * exp(-rate)), sum(balance)` silently has no row if `ead` and `balance` differ at one bank only, although it does not show their difference. The same holds if two sums share each other factor, as in `sum(ead * (1 - lgd)), sum(ead * pd * lgd), sum(balance)`.
- **Cause.** Only a linear factor that nothing else reads is trusted to prevent a cancellation.
- **Failed attempt.** The unique factors of bug 947 cover products, quotients and rounding. They cannot cover any function: `exp(0 * rate)` and `sign(rate)` are constant, and would hide the difference again.
- **Second failed attempt** (07a05c4f, reverted). The rule evaluated the terms at random points to find which differences they show. That ignored the weights that a group key fixes ([bug 999](bug_999_group_weight_hides_difference.md)).
- **Not tried.** Judging the difference only in the groups in which the other factor is constant.
- **Test.** `ruled_case_weights.discounted_total_keeps_row`, expected to fail.
