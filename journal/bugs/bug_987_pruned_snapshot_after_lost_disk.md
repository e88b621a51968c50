# Bug 987: after a lost coordinator disk, a pruned snapshot was compared with no delivery

- **Found by** the model that fixed [bug 945](bug_945_no_comparison_after_lost_disk.md).
- **Symptom.** A report runs, all owners deliver the same rows, and one prunes its earlier snapshot and loses its coordinator's disk. The others then pass `--allow-absent d` for the first time. A run without d shows d's total, without its consent.
- **Cause.** Only the coordinator's state directory held the row digest of a dropped snapshot.
- **Fix.** Each delivery exchanges the table's digests with the owner's running workers, in both directions. So does an `approve` that compares snapshots and lacks a digest; it waits if no worker responds.
- **Rejected.** A digest in the log shows unchanged tables without consent ([bug 858](bug_858_log_shows_unchanged_table.md)). Taking a snapshot without a digest for equal would log a false statement, and let a recipient's changed table count as unchanged. It would also block runs after an upgrade, since 0.3.0 stored no digests.
- **What remains.** A dropped snapshot is not compared if neither the coordinator nor a responding worker has its digest.
- **Cost.** One call per worker and delivered private table, and one small file per private snapshot at each worker.
- **Tests.** `repeated_rows_and_absences.absence_after_prune_and_lost_digests` and `delivery_after_prune_and_lost_digests`.
