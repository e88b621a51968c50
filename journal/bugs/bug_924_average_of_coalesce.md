# Bug 924: `avg(coalesce(fee, 0))` lost its group under a rule

- **Found by** an independent test of the guard and the disclosure rules, by a model.
- **Symptom.** `count(*), avg(coalesce(fee, 0))`, the remedy that `approve` names, had no row for a group with one NULL fee.
- **Cause.** The divisor had the condition `fee IS NOT NULL`, although `coalesce` replaces the NULLs (`ListSummands`).
- **Fix.** It has none. The other remedy now says that the test belongs in `WHERE`.
- **Test.** `ruled_factors_and_remedies.average_of_coalesce_keeps_row`.
