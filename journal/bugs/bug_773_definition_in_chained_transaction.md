# Bug 773: a definition survived `ROLLBACK` after `COMMIT AND CHAIN`

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** `CREATE MACRO` was accepted inside the new transaction block.
- **Cause.** `AND CHAIN` was ignored.
- **Fix.** It keeps the session in a block.
- **Test.** `changing_answer_tables.definition_in_chained_transaction`.
- **Cost.** None.
