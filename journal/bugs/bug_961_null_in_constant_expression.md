# Bug 961: the NULLs of a constant expression counted one contributor's rows under a rule

- **Found by** an independent test of the disclosure rules, by a model. A regression of the fix of [bug 924](bug_924_average_of_coalesce.md).
- **Symptom.** Under `min_count` and `--allow-detail`, `avg(coalesce(ead / if(sector = 'shipping', NULL, ead), 0)), count(*)` gives the row count of the only customer in shipping.
- **Cause.** With `coalesce`, the divisor has no `IS NOT NULL` cell (`ListSummands`), and the rule does not know that the quotient is 1 in all other rows.
- **Rejected.** Restoring the cell for computed values: the ordinary `avg(coalesce(paid / nullif(amount, 0), 0))` would silently lose rows again, although `approve` names `coalesce` as the remedy.
- **Fix.** That of [bug 926](bug_926_nearly_constant_function.md): the quotient's sum is compared with the count.
- **Test.** `ruled_case_weights.null_in_constant_expression`.
