# Bug 818: a small difference of HUGEINT sums counted as 0

- **Found by** an independent test of the guard's cells, by a model, as a lead.
- **Symptom.** With HUGEINT or DECIMAL(38,20) columns of about 3 * 10^14, `sum(total) - sum(principal)` gave the penalty of 43 of the only loan that has one, under default terms.
- **Cause.** To avoid an overflow, the differences of those types were computed in DOUBLE, with a tolerance of 10^-12. The released sums are exact. Disclosure rules use the same test.
- **Fix.** A difference is exact in each row whose terms fit 38 digits (`lineage/divisions.cc`). The tolerance remains only beyond that: from about 10^38 for HUGEINT, and 10^18 at 20 decimal digits.
- **Cost.** One more exact difference and comparison per combination of such columns.
- **Test.** `guarded_lookups_and_counts.tolerance_hides_difference_of_widest_types`.
