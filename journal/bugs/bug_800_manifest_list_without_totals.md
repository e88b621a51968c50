# Bug 800: a truncated Iceberg manifest list passed if the summary had no totals

- **Found by** the fix of bug 682, by a model.
- **Symptom.** A manifest list that was cut exactly after an Avro block lost the rows of the later manifests, with exit code 0.
- **Cause.** The rest is a valid Avro file, and the snapshot records no length of it. The totals in its summary are optional, and were compared only if present.
- **Fix.** A snapshot is refused unless its summary has `total-data-files` and, from format version 2 on, `total-delete-files`: a lost delete manifest would restore deleted rows. `require_totals = false` in the source's declaration states that the writer records none.
- **Not chosen.** Comparing the list with the parent snapshot's: the parent may have expired, and the loss of the snapshot's own second manifest would pass. Without totals, the cut table has the bytes of a valid smaller one, so no check can accept the one and refuse the other.
- **Test.** `test_iceberg_manifest_list_without_totals_that_is_cut_after_a_block_is_refused`, `test_iceberg_snapshot_without_a_total_is_read_only_if_that_is_declared`.
- **Cost.** The source of a table without totals needs that key, and then has no protection against this cut. PyIceberg records both totals.
