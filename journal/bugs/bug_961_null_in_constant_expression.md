# Bug 961 (open): the NULLs of a constant expression count one contributor's rows under a rule

- **Found by** an independent test of the disclosure rules, by a model. A regression of the fix of [bug 924](bug_924_average_of_coalesce.md).
- **Symptom.** Under `min_count` and `--allow-detail`, `avg(coalesce(ead / if(sector = 'shipping', NULL, ead), 0)), count(*)` gives the row count of the only customer in shipping.
- **Cause.** With `coalesce`, the divisor has no `IS NOT NULL` cell (`ListSummands`), and the rule does not know that the quotient is 1 in all other rows.
- **Rejected.** Restoring the cell for computed values: the ordinary `avg(coalesce(paid / nullif(amount, 0), 0))` would silently lose rows again, although `approve` names `coalesce` as the remedy.
- **Failed attempt** (07a05c4f, reverted). The third attempt at bug 926 compared the quotient's sum with the count, and closed this case. It planned 5 to 44 times the bytes, refused wide reports ([bug 1000](bug_1000_wide_reports_under_rule.md)), lost up to 60% of the rows on skewed data, and opened [bug 999](bug_999_group_weight_hides_difference.md).
- **Not tried.** Treating a quotient under `coalesce` as a nearly constant function, which needs a fix of [bug 926](bug_926_nearly_constant_function.md).
- **Test.** `ruled_case_weights.null_in_constant_expression`, expected to fail.
