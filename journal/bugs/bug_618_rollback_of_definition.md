# Bug 618: ROLLBACK did not restore a dropped view

- **Found by** using psycopg with its default settings.
- **Symptom.** `BEGIN; DROP VIEW v; ROLLBACK` succeeded, and the view was gone for the whole organization.
- **Cause.** A definition is logged at once, and transaction statements have no effect.
- **Fix.** `CREATE` and `DROP` are refused inside a transaction block with `25001`, as PostgreSQL refuses `CREATE DATABASE`.
- **Test.** `test_change_that_a_rollback_could_not_undo_is_refused`.
