# Bug 949 (open): weights hide one contributor under a rule

- **Found by** an independent test of the fix of [bug 926](bug_926_nearly_constant_function.md), by a model. The last form was found by the model that fixed bug 946.
- **Symptom.** Under `min_count` and `--allow-detail`, a weighted sum and other totals give the value of the customers with a rare weight, if:
  - a `CASE` has a third weight, whose subtotal a subquery's `FILTER` or another weighted sum gives;
  - two rare weights lie on both sides of the common one, which shows a weighted difference of two customers;
  - fewer than 5 rows have the common result of a function.
- **Fixed forms.** The fix of bug 926 closes those that were found first: a third weight beside a `FILTER` of the last aggregate, a weight of rows whose value is 0, weights from a joined table, and the total of an equal column (`ruled_case_weights.third_weight_beside_filtered_sum`, `.weight_of_rows_without_value`, `.weight_from_lookup` and `.weight_beside_equal_column`).
- **Cause.** The rule compares two totals at a time, and tries only the least and the greatest ratio as the common one. `approve` says so.
- **Failed attempts.** Testing every nearly constant function silently removed a third or more of the rows of ordinary weighted reports ([bug 946](bug_946_weighted_sum_loses_rows.md)). Taking the median as the common ratio needs a sort for each pair: 41 GB instead of 6.4 GB for one report of 3 million rows, and about 700 rounds per pair, so that `max_rounds` would refuse a report of about ten totals.
- **Rejected.** Judging a function's ratio in fewer rows: small groups share one by chance. Refusing three totals with a weight: `sum(ead * weight), sum(ead), count(*)` is ordinary.
- **Not tried.** Carrying a subquery's conditions to the comparison as cells.
- **Tests.** `ruled_weight_ratios.third_weight_beside_filtered_subtotal`, `.third_weight_beside_other_weighted_total`, `.rare_weights_on_both_sides` and `.function_in_group_of_five_rows`, expected to fail.
