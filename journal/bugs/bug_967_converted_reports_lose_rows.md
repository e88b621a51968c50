# Bug 967: currency-converted reports lost their row under a rule

- **Found by** an independent test of the disclosure rules, by a model. The second regression of the fix of [bug 926](bug_926_nearly_constant_function.md), after [bug 946](bug_946_weighted_sum_loses_rows.md). No release has it.
- **Symptom.** Under `bank = { min_count = 3 }`, with `w` for `CASE currency WHEN 'USD' THEN 0.9 ELSE 1 END`, `sum(ead * w), sum(ead * lgd * w)` silently had no row if one bank lent USD. Neither had a weighted average, `sum(ead * w), max(ead)` or `sum((ead + collateral) * w), count(*)`.
- **Cause.** The rule tested a nearly constant weight unless its term had a column that the aggregate read only once. It counted each other use, also under the same weight or in `max`, as a total that cancels the weight.
- **Fix.** The tests of nearly constant functions are reverted, and their code is deleted. The fixes of bugs 921, 922, 924 and 925 stay.
- **Cost.** Bug 926 is open again.
- **Tests.** The cases of `ruled_converted_reports`.
