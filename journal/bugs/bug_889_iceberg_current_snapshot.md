# Bug 889: an Iceberg table without its current snapshot was read as empty

- **Found by** a review of the connectors, by a model.
- **Symptom.** If the metadata named a current snapshot that its list lacked, or had a branch `main` without a `current-snapshot-id`, 0 rows were confirmed with exit code 0. Only the check of a shrinking table could refuse it, and an `--append` has none.
- **Cause.** PyIceberg's `current_snapshot` returns `None` for those, as for a table that has never been written.
- **Fix.** `find_current_snapshot_id` refuses both, and a `current-snapshot-id` that differs from the branch's. A table with neither is empty, also if it has staged snapshots or other branches.
- **Test.** `test_iceberg_metadata_without_its_current_snapshot_is_refused`.
- **Cost.** None.
