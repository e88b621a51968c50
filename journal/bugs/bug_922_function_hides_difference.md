# Bug 922: a function hid the difference of two columns under a rule

- **Found by** the model that fixed [bug 884](bug_884_terms_of_subtotals.md), and by an independent test of the guard and the disclosure rules, by a model.
- **Symptom.** Under `min_count = 5` and `--allow-detail`, `sum(amount)` beside `sum(2 * amount * (1 + amount - paid))`, `sum(paid * 100 / 1000)` or `sum(round(paid / 1000, 3))` gave the only borrower's arrears.
- **Cause.** The rule combined whole terms, without one outermost factor, and judged each operand alone.
- **Fix.** A term loses all constant factors. Only products of the table's columns are then trusted to cancel as written. If any term is something else, the rule also judges the sums and differences of all columns that the sums read, whatever the functions (`import/summand_terms.h`).
- **Rejected.** Refusing other forms: `sum(round(amount * rate, 2))` and `sum(amount * (1 + rate))` are ordinary. Expanding polynomials: it misses `paid / amount`.
- **Cost.** Up to 36 more tests for 4 columns, and two per pair beyond. A row is removed if two such columns differ for some but too few contributors, even if the answer would not show it (bugs [947](bug_947_unrelated_products_lose_rows.md) and [950](bug_950_function_beside_similar_column.md)). `sum(ead * pd * lgd)` is unchanged.
- **Tests.** `DisclosureRulesTest.NoFunctionHidesTheDifferenceOfTwoColumns`, `ruled_factors_and_remedies.difference_within_product`, `.two_constant_factors` and `.constant_factor_within_product`.
