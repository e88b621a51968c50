# Bug 210: the same rows in a Parquet file with another compression are appended twice

- **Status.** Open.
- **Found by** the fix of bug 16, by a model, as that fix's remainder.
- **Symptom.** The second `--append` succeeds without a warning, and a sum counts the rows twice.
- **Cause.** A Parquet file's hash covers its bytes, not its rows.
- **Workaround.** Add the whole table again without `--append`.
- **Test.** `rewritten_files.append_of_recompressed_parquet_file`, expected to fail.
