# Bug 800: a truncated Iceberg manifest list passes if the summary has no totals (open)

- **Found by** the fix of bug 682, by a model.
- **Symptom.** A manifest list that is cut exactly after an Avro block loses the rows of the later manifests, with exit code 0.
- **Cause.** The rest is a valid Avro file, and the snapshot records no length of it. `total-data-files` in its summary is optional.
- **Attempts.** The check of the final sync marker finds every other cut. Not tried: refusing all snapshots without totals, which are valid.
- **Workaround.** Use a writer that records the totals, as PyIceberg does, or compare the printed row count with the table's.
- **Test.** `test_iceberg_manifest_list_without_totals_that_is_cut_after_a_block_is_refused`, which is expected to fail.
