# Bug 646: Iceberg position deletes were ignored

- **Found by** an independent test of the sources, by a model.
- **Symptom.** Deleted rows returned, and updated rows were doubled, if the delete manifest's entry inherited its snapshot ID.
- **Cause.** PyIceberg 0.11.1's setter of that ID overwrites the entry's status. The sequence number was then not inherited, and counted as 0.
- **Fix.** `iceberg_manifests.py` replaces the setter, and refuses an entry that still has no sequence number.
- **Test.** `test_iceberg_deletes_apply_if_their_entry_inherits_its_snapshot_id`.
- **Cost.** None.
