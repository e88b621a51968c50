# Bug 639: an earlier partial file passed for the current answer

- **Found by** an independent test of the clients, by a model.
- **Symptom.** After a partial run whose only query failed, the previous night's `QUERY.partial.csv` stayed.
- **Cause.** `CommitFiles` archived that name only if another answer of the run was partial.
- **Fix.** It also archives it if the unanswered query is partial.
- **Test.** `punctual_owners.failed_partial_run`.
- **Cost.** None.
