# Bug 932: an append from a source that failed after its receipt was doubled by its repetition

- **Found by** an independent test of the fix of [bug 833](bug_833_repeated_source_append.md), by a model.
- **Symptom.** `snapshot add --source --append` exited with 3 because its standard output was on a full disk, or was terminated during the pruning of `--keep-last`. The source gained a row, and the repetition gave 2,001 rows for 1,001, with exit code 0.
- **Cause.** The client sent the receipt, which exempts the next append from the comparison of rows, before it printed, saved the format and pruned.
- **Fix.** The receipt follows those steps and a successful flush of standard output. The error of a failed flush says that the snapshot was logged.
- **Remaining.** A client that is killed between sending the receipt and its exit still counts as successful. No step can follow the last one.
- **Test.** `test_append_that_fails_after_its_commit_is_not_repeated_from_a_changed_source`.
- **Cost.** After such a failure, the next append from that source reads the table once.
