# Bug 612: a feedback report's minimum counted owners that added nothing

- **Found by** its author, and fixed in an independent check, by a model.
- **Symptom.** Without `--allow-few-owners`, a total of three lenders gave one lender's value if another's rows were zero, NULL or cancelled, or by the difference of two totals.
- **Cause.** The minimum counted owners with a row, and judged each total alone.
- **Fix.** The minimum counts non-zero subtotals, of each sum and of the difference of two. The allow-list admits one `GROUP BY` with two sums and one count, no constant in a sum, and no repeated row.
- **Cost.** `register` plans 23.4 GB instead of 23.3, which is 1.97 times the grouped sum; under the strict policy, 109 instead of 108.
- **Rejected.** Proving the sign of a column from manifests: one negative row in a delivery would then refuse an approved report at night. Three sums with pairwise minimums: a total minus two of its parts is the third.
- **Tests.** `FeedbackReportTest.CountsOnlyOwnersWithNonzeroSubtotals`.
- **Limit.** One value can dominate a total, and two answers can be subtracted. `approve` says so.
