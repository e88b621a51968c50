# Bug 949 (open): weights hide one contributor under a rule

- **Found by** an independent test of the fix of [bug 926](bug_926_nearly_constant_function.md), by a model. The fourth form was found by the model that fixed bug 946, and the last three during the third attempt at bug 926.
- **Symptom.** Under `min_count` and `--allow-detail`, a weighted sum and other totals give the exact value of the only customer with a rare weight, if:
  - a `CASE` has a third weight, and the row has the subtotal of that weight;
  - the third weight applies only to rows whose value is 0;
  - the weights come from a joined table;
  - the common weight is cancelled by a total that the rule does not relate to the weighted sum, such as that of an equal column;
  - a subquery's `FILTER` or another weighted sum gives the subtotal of a third weight;
  - two rare weights lie on both sides of the common one, which shows a weighted difference of two customers;
  - a function has one result in all but one row of a small group.
- **Related form**, found by the model that fixed part of bug 950. A column that is a factor is trusted to vary, even if it is a group key. So `sum(ead * (1 + rate)), sum(balance)` by `rate` shows one bank's difference of the two columns.
- **Cause.** The rule does not judge weights (bug 926). The reverted fix of that bug missed these forms too: it found the most frequent result of a function (a *step*) in the whole group, not in each cell or among the rows with a value, ignored another table's column, and related totals only by the columns that they read.
- **Failed attempt.** Testing every step closed the last form, but silently removed a third or more of the rows of ordinary weighted reports ([bug 946](bug_946_weighted_sum_loses_rows.md)).
- **Third attempt at bug 926** (07a05c4f, reverted). Comparing the ratios of each two totals closed the first four forms, but not the last three. It planned 5 to 44 times the bytes, refused wide reports ([bug 1000](bug_1000_wide_reports_under_rule.md)), lost up to 60% of the rows on skewed data, and opened [bug 999](bug_999_group_weight_hides_difference.md). The median as the common ratio needed a sort for each pair: 41 GB instead of 6.4 GB for one report of 3 million rows.
- **Not tried.** Testing a step per cell, and only among rows with a nonzero product; making a joined factor a step if another call sums the same column.
- **Tests.** `ruled_case_weights.third_weight_beside_filtered_sum`, `.weight_of_rows_without_value`, `.weight_from_lookup` and `.weight_beside_equal_column`, and the cases of `ruled_weight_ratios` in `bug_949.toml`, expected to fail.
