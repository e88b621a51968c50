# Bug 985: a changed table of the recipient gave a pair of answers with and without an owner

- **Found by** the model that fixed [bug 944](bug_944_further_pairs_on_equal_rows.md), before any release had that fix.
- **Symptom.** Under `--allow-changing`, d has consented to one pair of answers. The recipient runs another watch list without d. It then adds a key that has no rows and runs with d, while the others deliver the same rows. The difference is d's total for that list, without its consent.
- **Cause.** So that one absence would not block every night, a run with the owner and known arguments was not compared with runs on other controlled tables.
- **Fix.** That exemption is deleted. Each run without the owner now needs one later consent, as for other arguments ([bug 969](bug_969_nights_refused_after_absence.md)).
- **Cost.** While all other owners' rows are static, the first night with changed controlled tables after an absence needs that owner's `approve`.
- **Test.** `repeated_rows_and_absences.second_pair_by_irrelevant_change`.
