# Bug 734: a purge failed concurrent queries on answer tables

- **Found by** two independent tests, of the clients and of histories, by a model.
- **Symptom.** A query failed with "the answers were purged".
- **Cause.** The purge came between the listing of the answers and their loading.
- **Fix.** If the answer is no longer listed, the query starts again.
- **Test.** `changing_answer_tables.concurrent_purges`, which meets the race in most runs.
- **Cost.** None.
