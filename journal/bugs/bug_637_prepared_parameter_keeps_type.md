# Bug 637: a prepared statement kept its parameter's old type

- **Found by** an independent test of the clients, by a model.
- **Symptom.** After a column became VARCHAR, `'007'` matched `'7'`.
- **Cause.** The inferred types were cached for the statement's life.
- **Fix.** They are inferred again when the hash of bug 634 changes. A client that encodes by the old types is told to prepare again.
- **Test.** `changing_answer_tables.prepared_parameter_follows_column` and `described_parameter_changes_type`.
- **Cost.** Each Bind with an untyped parameter computes that hash.
