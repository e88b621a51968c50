# Bug 987 (open): after a lost coordinator disk, a pruned snapshot is compared with no delivery

- **Found by** the model that fixed [bug 945](bug_945_no_comparison_after_lost_disk.md).
- **Symptom.** A report runs, all owners deliver the same rows, and one prunes its earlier snapshot and loses its coordinator's disk. The others then pass `--allow-absent d` for the first time. A run without d shows d's total, without its consent.
- **Cause.** Only the coordinator's state directory holds the row digest of a dropped snapshot. Comparisons that an approval had already started are in the log, and survive.
- **Rejected.** A digest in the log shows unchanged tables without consent ([bug 858](bug_858_log_shows_unchanged_table.md)). Taking a snapshot without a digest for equal would log a false statement, and let a recipient's changed table count as unchanged.
- **Not tried.** Storing the digests at the owner's workers too.
- **Test.** `repeated_rows_and_absences.absence_after_prune_and_lost_digests`, expected to fail; `absence_after_prune` is the control.
