# Bug 925: twelve subtotals of a product were refused under a rule

- **Found by** an independent test of the guard and the disclosure rules, by a model. A regression of the fix of [bug 884](bug_884_terms_of_subtotals.md).
- **Symptom.** Monthly subtotals of `amount * pd * lgd * rate` were refused for "that many terms".
- **Cause.** The 72 counts of their operands fell under the limit of 64 values, which exists because values are tested in pairs.
- **Fix.** Those counts are tested one by one, and have a limit of 1,024.
- **Test.** `ruled_factors_and_remedies.monthly_subtotals_of_product`.
