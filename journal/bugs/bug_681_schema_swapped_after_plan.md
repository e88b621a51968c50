# Bug 681: a renamed schema gave a snapshot of no rows

- **Found by** an independent test of the sources, by a model.
- **Symptom.** After `ALTER SCHEMA ... RENAME`, the readers read another table at the old snapshot.
- **Cause.** Each reader resolved the name again, and that statement locks no table.
- **Fix.** The pin has the table's OID. Each reader finally checks that the name still gives it, and that the table and its partitions have the names and files of the snapshot.
- **Test.** `test_schema_that_is_swapped_after_the_plan_fails_the_read`.
- **Cost.** A rename during a read fails it, even if the readers had already started.
