# Bug 695: a feedback total approximates a dominant lender's value (open: the approved output implies it)

- **Found by** the documents, and shown by an independent test of the privacy guards, by a model.
- **Symptom.** Under the default minimum, a bank receives 50,000,015 as the others' total, of which one lender has 50,000,000.
- **Cause.** The exact total is that estimate. Any run that releases the approved row shows it, so a fix must not release the row.
- **Attempts.** Counted on the `register` workload (1.2 million rows, seed 5), at its last month end: of 6,848 rows with three lenders or more, 225 are within 1% of one other lender's value, in the parts of 28 of 30 banks.

| Option | Verdict |
| --- | --- |
| Withhold a part that has such a row | 28 of 30 banks get nothing, so every owner would grant `--allow-few-owners` and lose the minimum too |
| Remove those rows by default | The answer would silently differ from the approved SQL's, and the borrowers that matter most would be missing |
| Require a limit on the largest share in the SQL | Every report that follows the documents would be refused. A policy can already require it |

- **What was done.** `approve` says that the others can estimate a dominant value, and names the remedy: a disclosure rule with `max_percent` on the owner column. That share includes the recipient's own value, so a large recipient can still estimate the next lender.
- **Tests.** `protected_detail.feedback_total_of_dominant_lender` is expected to fail. `protected_detail.rule_removes_total_of_dominant_lender` and `protected_detail.approve_states_what_an_answer_implies` pass.
