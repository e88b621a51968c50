# Bug 1026: sum(eur) does not continue sum(EUR) over a PIVOT with unchanged labels

- **Found by** an independent test of the fixes of ties, by a model.
- **Symptom.** The earlier date was NULL in that column of the answer table. The fix of the remainder of bug 963 caused it, and no release has it.
- **Cause.** The identifier, as typed, counted as the value of the label.
- **Fix.** Each answer has the labels of its own text. Letter case is ignored for a label that the other answer has in the same spelling and no other.
- **Cost.** Listing a report with a `PIVOT` tokenizes the text of each answer that differs from the latest. Not measured.
- **Tests.** `identifier_case_beside_labels.identifier_case_with_equal_labels`.
