# Bug 884: subtotals with several terms bypassed a disclosure rule

- **Found by** an independent test of the fixes of the compiler, by a model.
- **Symptom.** Under `min_count = 5` and `--allow-detail`, the totals of the per-borrower subtotals `sum(amount + paid)` and `sum(amount)` gave the only borrower's arrears. Without the subquery, the rule removes that row.
- **Cause.** The rule reduced a subtotal to its terms' factors, and never judged the terms.
- **Failed attempts.** The fix of bug 832 refused subtotals with different factors, and so ordinary reports ([bug 859](bug_859_subtotal_factors_refused.md)). Its successor divided a whole subtotal by one factor.
- **Fix.** Each inner aggregate and union also outputs the terms of its values, without their factors, and counts the rows in which each operand of another function is not 0 (`TermCarrier`). The rule judges them, and their sums and differences, like any other value. The code for factors is gone.
- **Cost.** One more inner call per term and operand. As without a subquery, a term, operand or `CASE` branch with some but too few contributors removes the row, and `max_percent` applies to each term. More than 64 terms are refused.
- **Tests.** The cases of `ruled_subtotal_terms`; `ruled_reports.subtotals_with_different_factors` for ordinary reports.
