# Bug 950 (open): a function beside a nearly equal column loses rows under a rule

- **Found by** the model that fixed [bug 947](bug_947_unrelated_products_lose_rows.md). A regression of the fix of [bug 922](bug_922_function_hides_difference.md).
- **Symptom.** Under `bank = { min_count = 3 }`, `sum(ead * (1 - lgd)), sum(ead * pd * lgd), sum(balance)` silently has no row if `ead` and `balance` differ at one bank only, although it does not show their difference. The same holds for a nonlinear factor outside the partial fix, as in `sum(ead * exp(-rate)), sum(balance)` with `WHERE rate > 0.015`.
- **Cause.** Only a linear or monotone factor that nothing else reads is trusted to prevent a cancellation.
- **Partial fix.** `sum(ead * exp(-rate)), sum(balance)` keeps its row. Beside one linear factor, a unique factor may be `exp`, `ln`, `log`, `sqrt` or a constant power that is not even (`FindMonotoneColumn`). Its column must be read exactly once, in the aggregate directly above the scan, so that no group, filter or join fixes it (`ListSingleUseColumns`). Scales and exponents are bounded, since `exp(rate / 1e6)` is nearly constant.
- **Cost.** As in a product of columns, such a factor is trusted to vary. Where the data has one `rate` in a group, the row shows the difference, as in 0.3.0.
- **Failed attempt.** The unique factors of bug 947 cover products, quotients and rounding. They cannot cover any function: `exp(0 * rate)` and `sign(rate)` are constant, and would hide the difference again.
- **Second failed attempt** (07a05c4f, reverted). The rule evaluated the terms at random points to find which differences they show. That ignored the weights that a group key fixes ([bug 999](bug_999_group_weight_hides_difference.md)).
- **Not tried.** Setting aside each term with a unique factor, and counting the uses of the remaining factors again: that trusts more columns that a group key can fix. Judging the difference only in the groups in which the other factor is constant.
- **Tests.** `ruled_case_weights.discounted_total_keeps_row` and `.constant_function_hides_no_difference` pass. `.shared_factors_keep_row` and `.function_of_filtered_column_keeps_row` are expected to fail.
