# Bug 947: unrelated products lost rows under a rule

- **Found by** an independent test of the disclosure rules, by a model. A regression of the fix of [bug 922](bug_922_function_hides_difference.md).
- **Symptom.** Under `bank = { min_count = 3 }`, `sum(ead * (1 - lgd)), sum(balance * rate)` silently had no row if `ead` and `balance` differed at one bank only.
- **Cause.** One term other than a product of columns made the rule judge the differences of all columns of all sums.
- **Fix.** A column is combined with no other term if it is multiplied or divided by a *unique factor*: a column, or a column plus a constant of at most 100 times its factor, that nothing else reads (`ListCancellableColumns`). The columns of a quotient are still combined with each other. [Bug 950](bug_950_function_beside_similar_column.md) is the remainder.
- **Cost.** As in a product of columns, such a factor is trusted to vary.
- **Tests.** `ruled_case_weights.unrelated_products_keep_row` and `.rounded_product_keeps_row`.
