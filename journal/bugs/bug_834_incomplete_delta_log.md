# Bug 834: a Delta table with an incomplete log lost rows

- **Found by** an independent test of the clients, by a model.
- **Symptom.** Of 10,000 rows, 8,000 were stored if the oldest commits were missing, 7,000 if a compacted log file was empty, and 9,000 if a commit was cut after its first line, all with exit code 0.
- **Cause.** delta-rs replays whichever files and lines it finds, and only empty commits were refused.
- **Fix.** `delta_log.py` reads every commit after the last checkpoint that has all its parts; an independent test of the fix, by a model, showed that delta-rs ignores another one. Each must exist, and have the actions that its `operationMetrics` count. If there is a compacted file, the table's files must agree with those commits.
- **Remaining.** Only the metrics of delta-rs are compared. A commit without them that is cut after a line is a valid smaller commit. Spark's metrics were not tried, for lack of its files.
- **Test.** `test_delta_table_with_an_incomplete_log_is_refused`.
- **Cost.** Not measured: one more request per commit after the last checkpoint.
