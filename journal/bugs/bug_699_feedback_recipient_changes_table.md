# Bug 699: a bank could subtract its feedback parts by changing a table that it publishes

- **Found by** an independent test of disclosure, by a model.
- **Symptom.** A bank moved one borrower to another group in its public table, submitted the report again, and read another bank's exposure.
- **Cause.** The rules on repeated answers knew only the batch's recipient.
- **Fix.** `log/controlled_inputs.h` defines the inputs that receivers of rows control, for the log's rules, the consent and `approve`'s report. From format 5 on they include each table that a recipient of feedback alone owns or publishes, also while it is absent.
- **Test.** `controlled_inputs.feedback_recipient_publishes_input`.
- **Cost.** If such a table changes nightly, the other owners need `--allow-changing` for it.
