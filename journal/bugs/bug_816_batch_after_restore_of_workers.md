# Bug 816: a batch failed if only the workers were restored to before a compaction

- **Found by** a comparison of the documents with the code, by a model ([bug 751](bug_751_documents.md)).
- **Symptom.** An accepted batch failed with "lost all replicas", although the restored workers had every row.
- **Cause.** The coordinator still had the compacted list, and might have started the batch with it. It therefore did not return to the first list while the batch was unfinished ([bug 311](bug_311_waiting_batch_after_restore.md)).
- **Fix.** It always returns to the first list, and then restarts its services if an unfinished batch may have the other one. The tasks that read the other row order run again, as after any restart. A snapshot whose reversal waits for the log does not count as lost. No log rule changed.
- **Test.** `waiting_batch_after_restore.waiting_batch_after_restore_of_worker`.
- **Cost.** That restart ends the owner's PostgreSQL sessions.
