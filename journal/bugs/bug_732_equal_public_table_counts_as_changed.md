# Bug 732: the documented nightly commands failed on the second night

- **Found by** an independent test of a supervisor's nightly work, by a model.
- **Symptom.** `snapshot add --all` added an unchanged public table again, and the reports on it were refused.
- **Cause.** The rules compared versions, although every organization can see that the rows are equal.
- **Fix.** The log maps each public snapshot to the first version with the same sorted rows, or the same segments. From format 5 on the rules compare those.
- **Test.** `controlled_inputs.equal_small_public_table` and `equal_large_public_table`.
- **Cost.** A replay hashes each public snapshot once. A large table whose rows arrive in another order can still count as changed.
