# Bug 884: subtotals with several terms bypass a disclosure rule (open)

- **Found by** an independent test of the fixes of the compiler, by a model.
- **Symptom.** Under `min_count = 5` and `--allow-detail`, the totals of the per-borrower subtotals `sum(amount + paid)` and `sum(amount)` give the only borrower's arrears. Without the subquery, the rule removes that row.
- **Cause.** `CheckInnerValue` reduces a subtotal to its terms' factors, and never judges the terms.
- **Failed attempt.** The fix of bug 832 refused subtotals with different factors, which stopped three of the four forms. It also refused ordinary reports (bug 859), and was replaced.
- **Not tried.** Carrying each term of a subtotal as a subtotal of its own.
- **Tests.** The cases of `ruled_subtotal_terms`, expected failures.
