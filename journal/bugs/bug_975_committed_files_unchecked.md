# Bug 975: the files that a commit of Databricks adds were not checked

- **Found by** a lead of an independent test of deliveries, by a model.
- **Symptom.** With exit code 0, a directory was stored without a part that its `_committed_ID` lists, or with a second attempt's copy of a part. The directories were written by the test, not by Databricks.
- **Cause.** Only the marker's list `removed` was read, and a marker that was not valid JSON was ignored.
- **Fix.** `CheckAddedFiles` refuses a listed file that is missing unless a commit has removed it, and a selected file of the transaction that is not listed. A truncated marker is refused. A directory whose files have all been renamed is not compared.
- **Test.** `SourcePathsTest.RefusesFilesThatDifferFromThoseThatACommitHasAdded`, `uncommitted_parts.failed_task_attempt` and `missing_part`.
- **Cost.** Whoever deletes or compresses some parts must also remove the markers.
