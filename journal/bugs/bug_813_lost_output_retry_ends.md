# Bug 813: one disk error ended the retries of a lost output

- **Found by** an independent test of the share replicas, by a model.
- **Symptom.** The query stayed `failed` after its replicas and the recipient's disk had returned. No release has these retries.
- **Cause.** The retry of bug 785 was queued again only after an exception, and a disk error throws none.
- **Fix.** It is queued again as long as the outcome is the loss.
- **Test.** `lost_output_retry.disk_error_when_replicas_return`.
- **Cost.** None.
