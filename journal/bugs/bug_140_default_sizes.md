# Bug 140: two nights do not fit with default sizes (open)

- **Found by** an independent reading of the journal and the history, by a model.
- **Symptom.** With `size_disclosure = "tables"`, `insurance` q10 and `transmission` 17 are refused. `payments` planned about 5 TB, and [now fits](../workload_cliffs.md).
- **Cause.** Filtered relations are padded to their tables' sizes, and q10's many-to-many join has no proven bound. Query 17's plan repeats one input four times, so that one bank would share 5.4 billion rows; the limit is 5 billion.
- **Fix.** None: it needs cheaper plans. `insurance` and `payments` run with approved sizes.
- **Tests.** `test_night_fits_two_hours_with_default_sizes[insurance]` and `test_transmission_night_is_accepted_with_default_sizes`, both expected to fail.
