# Bug 609: a feedback report's minimum of owners ignored the conditions of its calls

- **Found by** its author, and fixed in an independent check, by a model.
- **Symptom.** With `HAVING count(DISTINCT bank) >= 3`, `max(amount)` and `sum(amount) FILTER (stage = 2)` gave one lender's value without `--allow-few-owners`.
- **Cause.** The minimum was judged per group, and not per call.
- **Fix.** Each call needs the minimum under its own conditions. Extremes, and arguments outside an allow-list of linear expressions, have no minimum.
- **Tests.** `FeedbackReportTest.FindsTheMinimumOfOtherOwners`.
- **Limit.** Zero or NULL values, and the difference of two totals, could still show one owner's value, until [bug 612](bug_612_feedback_minimum_counted_zeros.md).
