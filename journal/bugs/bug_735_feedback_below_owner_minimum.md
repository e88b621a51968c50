# Bug 735: a feedback report was refused once omissions left too few owners

- **Found by** an independent check of clients' histories, by a model.
- **Symptom.** With `HAVING count(*) >= 3`, an inner join and two remaining owners, the report was refused as "not aligned", instead of giving empty parts. The `LEFT JOIN` form ran.
- **Cause.** The rows are provably absent, so lowering replaces them by one invalid block, which lies in no owner's layout. `AssignFeedbackParts` refused that block.
- **Fix.** It skips blocks without valid rows. Each owner then gets the single invalid row that carries the error class.
- **Test.** `feedback_below_owner_minimum.one_of_three_banks_is_omitted`.
