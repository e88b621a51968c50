# Bug 649: an Iceberg branch was read with an outdated schema

- **Found by** an independent test of the sources, by a model.
- **Symptom.** `--source-version main` read the column that had the name `amount` before a rename.
- **Cause.** Every named version got its snapshot's schema.
- **Fix.** A branch gets the current schema, as Iceberg specifies.
- **Test.** `test_iceberg_branch_has_the_current_schema_and_a_snapshot_its_own`.
- **Cost.** None.
