# Bug 752: an empty Delta commit file was skipped

- **Found by** an independent test of the sources, by a model.
- **Symptom.** The rows of that commit were missing, with exit code 0.
- **Cause.** delta-rs reads it as a commit without actions.
- **Fix.** The plan refuses an empty log file between the last checkpoint and the version.
- **Test.** `test_delta_table_with_an_empty_commit_or_a_binary_partition_is_refused`.
- **Cost.** Not measured: one more listing of the log.
