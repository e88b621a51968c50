# Bug 1022: after an upgrade, `approve` of a template always needed a running worker

- **Found by** an independent test of the latest fixes, by a model. A regression of the fix of [bug 987](bug_987_pruned_snapshot_after_lost_disk.md).
- **Symptom.** If a table had a snapshot of 0.3.0 and the owner's workers were down, `approve` of a template timed out, "waiting for a worker of d to supply the row digests".
- **Cause.** The coordinator asked its workers for each digest that it lacked, but no node stores one for such a snapshot.
- **Fix.** Only a missing digest of a snapshot of log format 5 or later needs a worker. The log holds that format, so the decision survives a lost disk.
- **Test.** `upgrade.template_approval_without_workers`, which also checks that `approve` still waits after a lost disk.
