# Bug 688: a known term defeated the guard and disclosure rules

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** `sum(amount - paid + 1) - count(*)` gave the one loan in arrears. `sum(overdue + 1) - count(*)` gave one bank's total under `min_count = 3`.
- **Cause.** Both counted the rows in which the whole argument is not 0.
- **Fix.** Both parse an argument with `lineage/summand.h`. For the guard, anything but one column is detail. A rule judges each term, branch and operand by itself (`import/rule_totals.h`), and refuses a known term below an inner aggregate or a union.
- **Failed or rejected.** Refusing every other argument under a rule would have refused totals in one currency, which rules exist to permit.
- **Tests.** `guarded_values.constant_term_hides_single_summand`, `protected_detail.constant_term_defeats_disclosure_rule`, `DisclosureRulesTest.AKnownTermHidesNoContributor`.
- **Cost.** A rule can remove more rows, such as that of `sum(x + y)` if few contributors have a `y`. It has one more count per contributor and total.
