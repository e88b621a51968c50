# Bug 682: a truncated Iceberg manifest lost data files

- **Found by** an independent test of the sources, by a model.
- **Symptom.** A manifest that ended at a block's boundary gave 3 of 4 rows.
- **Cause.** PyIceberg takes the end of the bytes for the end of the file.
- **Fix.** A manifest's length and file count are compared with the manifest list. The list must end with its sync marker, and have the files that the snapshot's summary counts. A summary without totals is refused ([bug 800](bug_800_manifest_list_without_totals.md)).
- **Test.** `test_iceberg_manifest_that_is_cut_after_a_block_is_refused`.
- **Cost.** Not measured: one more request per manifest. A table whose writer records too high a count is refused.
