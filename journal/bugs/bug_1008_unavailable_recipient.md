# Bug 1008: a down recipient that allowed its omission blocked the acceptance of a batch

- **Found by** an independent reading of the rule for late owners, by a model.
- **Symptom.** The recipient is an owner and no computing party, has delivered, has passed `--allow-omission`, and is down. Another organization's `submit --as-of` waited until it returned. Without that term, the batch is accepted at once.
- **Cause.** `MeasureOutages` probed the recipient, whose omission `FindLateOwnerViolation` then rejected.
- **Fix.** The recipient is not probed, like the submitter and the computing parties.
- **Test.** `unavailable_recipient.recipient_allows_omission`; `recipient_without_term` is the control.
