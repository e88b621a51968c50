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
| Round the total, or add noise | An error of over 1% hides the value, but the answer no longer equals the reference |

- **Why no fix exists.** The reference answer has the row, and the recipient computes its estimate from that row alone, without knowing that a lender dominates. A run either releases that row, or releases other rows than the reference, or releases none.
  The first is the bug, and the second breaks the first promise. The third must happen whenever a lender dominates, which is the first option above. Only other SQL or a rule changes the reference, and that is the owners' decision.

- **What was done.** `approve` says that the others can estimate a dominant value, and names the remedy: a disclosure rule with `max_percent` below 50 on the owner column.
  It used to name no limit, which was wrong: two lenders with half each pass a limit of 90, and each knows the other's value. Under a limit of `p`, at least `100 - 2p` percent of a total are neither the recipient's nor the largest other lender's.
- **Tests.** `protected_detail.feedback_total_of_dominant_lender` is expected to fail. `protected_detail.rule_removes_total_of_dominant_lender`, `rule_removes_total_of_two_large_lenders` and `protected_detail.approve_states_what_an_answer_implies` pass.
