# Bug 836: the markers of an export were ignored if its files were named singly

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `snapshot add t export/*.parquet` stored an unfinished export beside `_temporary`, and parts that a `_committed_*` file listed as removed, with exit code 0.
- **Cause.** Those markers were read only while a directory was listed, and the shell had expanded the pattern.
- **Fix.** `CheckExportMarkers` lists the directory of the named `part-*` files once, also under `--on-workers`, which an independent test of the fix, by a model, found missing. Other files are not the export's, and are exempt.
- **Remaining.** A single named object of an `s3` source is not compared with its neighbours.
- **Test.** `parts_named_singly.unfinished_or_obsolete_parts` and `part_named_on_workers`.
- **Cost.** The directory of a named `part-*` file must be readable.
