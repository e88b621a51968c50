# Bug 735: a feedback report is refused once omissions leave too few owners (open)

- **Found by** an independent check of clients' histories, by a model.
- **Symptom.** With `HAVING count(*) >= 3`, an inner join and two remaining owners, the report is refused as "not aligned", instead of giving empty parts. The `LEFT JOIN` form runs.
- **Cause.** The totals are provably empty, so the join becomes a broadcast. `AssignFeedbackParts` then refuses its rows; that last step is inferred from the message.
- **Fix.** None yet, and none was built.
- **Tests.** `feedback_below_owner_minimum.one_of_three_banks_is_omitted` is expected to fail.
