# Bug 859: a rule refused sums of subtotals with different factors

- **Found by** an independent test of the fixes of the guard and the rules, by a model.
- **Symptom.** Sums over the subtotals `sum(amount * rate / 100)` and `sum(amount)` were refused under a rule, also if an earlier release had accepted the query.
- **Cause.** The fix of [bug 832](bug_832_rule_misses_factor_and_nulls.md) refused every pair of different inner factors, whether or not their difference rests on few contributors.
- **Fix.** Nothing is refused. The rule also judges the sums and differences of the subtotals without their factors (`AppendUnscaledDivisions`). Multiples of one subtotal need no such test.
- **Replaced** by the fix of [bug 884](bug_884_terms_of_subtotals.md), since this one missed subtotals with several terms.
- **Cost.** DOUBLE arithmetic per contributor and group, for each further factor. It counts a difference below 10^-12 of its terms as 0.
- **Tests.** `ruled_reports.subtotals_with_different_factors`, `guarded_cells.rule_misses_factor_and_nulls`.
