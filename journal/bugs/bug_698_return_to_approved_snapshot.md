# Bug 698: one approval covered two lists of the recipient

- **Found by** an independent test of disclosure, by a model.
- **Symptom.** The first answer read a list that was added after the approval. The next read the list of the approval's time, and their difference was one customer's exposure.
- **Cause.** `CheckFixedInputs` always admitted the snapshot that was the latest at the approval. A repeated old run also made its list the current one again.
- **Fix.** From format 5 on, an approval covers the snapshot of the last earlier answer, and one step to the one that was the latest at the approval. Repetitions do not count as the latest run.
- **Failed attempt.** The first fix permitted that step to any rows that the log had before the approval. An independent test of the fix, by a model, read a customer with a dropped list and with a superseded one: `dropped_list_returns` and `superseded_list_after_next_answer`.
- **Test.** `controlled_inputs.return_to_approved_snapshot`, `two_known_snapshots` and `repetition_reopens_no_snapshot`.
- **Cost.** Running two business dates with different tables of the recipient takes a second approval, or `--allow-changing`.
