# Bug 919: `doctor` ignored a standby party's public tables, and the shares of error classes

- **Found by** a review of `doctor`, by a model.
- **Symptom.** `doctor` passed at a standby party that could not get a copy of a large public table, and left a corrupt file in `error_classes/` to the next scrub.
- **Cause.** It assessed only the organization's own snapshots, and only unpurged outputs.
- **Fix.** The check `public tables` of a standby party or successor fetches missing segments, and fails if it cannot. `output shares` also repairs error classes.
- **Test.** `doctor_of_secondary_copies`.
- **Cost.** `doctor` at a standby party waits for a copy that is in progress.
