# Bug 690: a known term defeated the feedback minimum

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** With the subtotal `sum(overdue) + borrower`, one bank received another's overdue amount without `--allow-few-owners`.
- **Cause.** The minimum refused a constant addend, but accepted any private column, also the key that the recipient knows.
- **Fix.** A summed value is a plain summand of `lineage/summand.h`, without a factor, of a column in neither `keys` nor `unique`. The minimum's own parser is gone.
- **Failed or rejected.** Refusing only keys as addends would have left any other column that the recipient knows.
- **Tests.** `protected_detail.feedback_minimum_counts_known_term`, `FeedbackReportTest.ASubtotalIsOneColumnThatIsNoKey`.
- **Cost.** A total of `x - y` needs `--allow-few-owners`, or two sums.
