# Bug 744: a cached statement always failed after INTEGER became BIGINT

- **Found by** an independent test of the clients, by a model.
- **Symptom.** pgJDBC got `0A000` on every execution.
- **Cause.** The check after the run did not name the routine on which drivers prepare again, since a batch must not be repeated.
- **Fix.** It does so for a query on answer tables.
- **Test.** `SessionTest.ACachedStatementIsPreparedAgainAfterItsColumnsChange`.
- **Cost.** None.
