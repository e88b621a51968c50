# Bug 129: `purge` showed a failed query as released

- **Found by** an independent test of the web page, by a model.
- **Symptom.** After `purge`, the recipient showed a query that had failed on its data as released.
- **Cause.** The error class is stored with the answer, and deleted with it.
- **Fix.** At the recipient, such queries have the state `purged`.
- **Considered and rejected.** Keeping the error class would not survive the loss of the recipient's disk.
- **Tests.** `batch_identity.failed_query_after_purge`.
- **Cost.** A new value of `state`.
