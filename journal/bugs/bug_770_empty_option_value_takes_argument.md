# Bug 770: `--null-text=''` took the next argument

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** The first file was omitted, `--append` replaced the table, or `--dry-run` stored the snapshot, all with exit code 0.
- **Cause.** CLI11 reads `--name=` as an option without a value.
- **Fix.** `SplitEmptyValues` passes the empty value as an argument of its own, for every command.
- **Test.** `attached_empty_values`.
- **Cost.** None.
