# Bug 945: `approve` compared no snapshots after a coordinator had lost its disk

- **Found by** an independent test of the fix of [bug 878](bug_878_other_argument_on_equal_rows.md), by a model, before any release had that fix.
- **Symptom.** All owners deliver the same rows, one coordinator loses its disk, and the owners pass `--allow-absent d`. A run without d then shows d's total, without its consent.
- **Cause.** `CompareRetainedSnapshots` skipped each snapshot without a stored digest.
- **Fix.** It computes a missing digest from the segment list, as a delivery does. `approve` fails if that list cannot be read.
- **Later fix.** Such a coordinator had no digest of a dropped or lost snapshot ([bug 987](bug_987_pruned_snapshot_after_lost_disk.md)).
- **Test.** `repeated_rows_and_absences.absence_after_lost_digests`.
