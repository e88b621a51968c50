# Bug 298: rows that an earlier release added can be appended again

- **Status.** Open.
- **Found by** an independent test of delivery histories, by a model.
- **Symptom.** `--append` accepts a rewritten file whose rows `c6e175e` added. By the code, it also accepts an unchanged file that `fa74af5` added.
- **Cause.** Their segment lists have hashes of bytes, or none. Segments do not record which file a row came from, so the hashes of [bug 210](bug_210_recompressed_parquet_append.md) cannot be computed afterwards.
- **Done.** The first append onto such a list warns. A search for the new rows among all kept rows was not attempted.
- **Workaround.** Add the whole table once after the upgrade, or use `--replace`.
- **Test.** `append_after_upgrade.rows_of_earlier_release_are_refused`, expected to fail.
