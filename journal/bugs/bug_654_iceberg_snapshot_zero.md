# Bug 654: the Iceberg snapshot ID 0 read the current snapshot

- **Found by** an independent test of the sources, by a model.
- **Symptom.** `--source-version 0` stored later rows.
- **Cause.** PyIceberg's scan tests the ID's truth.
- **Fix.** The connector lists the snapshot's manifests itself.
- **Test.** `test_iceberg_branch_has_the_current_schema_and_a_snapshot_its_own`.
- **Cost.** None.
