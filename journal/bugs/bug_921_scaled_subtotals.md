# Bug 921: two forms of scaled subtotals bypassed a disclosure rule

- **Found by** an independent test of the guard and the disclosure rules, by a model. A regression of the fix of [bug 884](bug_884_terms_of_subtotals.md).
- **Symptom.** Under `min_count = 5` and `--allow-detail`, the subtotals `sum(paid * 2)`, two half-years of `amount` and `sum(interest + costs)` gave the only borrower's arrears. `sum(100 * (paid = amount)::INTEGER)` beside `count(*)` counted that borrower's loans.
- **Cause.** Five terms are combined only in pairs, although two were parts of one column. A scaled constant had no term.
- **Fix.** With more than 4 terms, the inner aggregate also counts the rows in which each sum or difference of its arguments' terms is not 0, where the parts of a column are one value (`TermCarrier::AddDifferenceCounts`). The term of a scaled constant is the count of its rows.
- **Cost.** One more inner call per such difference or constant.
- **Tests.** `ruled_factors_and_remedies.scaled_subtotal_beside_five_terms` and `.scaled_count_in_subtotal`.
