# Bug 205: PostgreSQL `EXPLAIN` waits for the carry-over of an organization that the query does not need

- **Status.** Open.
- **Found by** the fix of bug 107, by a model, as that fix's remainder.
- **Symptom.** While an owner is down after its vote, `EXPLAIN` of a query on another owner's table gives no plan within 30 s.
- **Cause.** This path still waits for every pending carry-over.
- **Workaround.** Use `tercet explain`.
- **Test.** `absent_members.postgres_explain_without_absent_voter`, expected to fail.
