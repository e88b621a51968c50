# Bug 701: a withheld run opened a superseded snapshot

- **Found by** an independent test of disclosure, by a model.
- **Symptom.** After the owners granted `--allow-detail`, a withheld run was repeated on a snapshot that its owner had replaced.
- **Cause.** A run on the inputs of an earlier one skipped all checks, although it could release other rows.
- **Fix.** From format 5 on, `IsRepeatedBy` also requires that the run has the same policy, and has not lost the guard.
- **Failed attempt.** The first fix accepted another policy if it had kept the approval. An independent test of the fix, by a model, raised `max_result_rows` after a failed run: `run_that_failed_on_limit`.
- **Test.** `controlled_inputs.withheld_run_opens_no_superseded_snapshot`.
- **Cost.** Such a run needs `approve --snapshot`.
