# Bug 700: removing `allow_row_level_release` left the recipient's inputs free

- **Found by** an independent test of disclosure, by a model.
- **Symptom.** An approval from before the change still permitted any change of the recipient's list.
- **Cause.** The approval stores whether it reads hidden rows, and `KeepsApproval` carried it over.
- **Fix.** Any change of the setting ends the approvals of queries on that table, as the manual says. So does joining a table with hidden rows, which an independent test of the fix, by a model, found: `owner_joins_hidden_table`. An approval that 0.3.0 carried over must be repeated.
- **Test.** `controlled_inputs.removal_of_row_level_release`.
- **Cost.** Those queries need a new approval.
