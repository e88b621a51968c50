# Bug 878: a delivery of the same rows permitted another argument, or a run without an owner

- **Found by** an independent test of the fixes of the guard, by a model.
- **Symptom.** An owner delivers the same rows again. A template then runs with another argument, or a report without an owner, and the two answers differ by one row or by that owner's total.
- **Cause.** These rules compared versions. Only that of `--allow-changing` compared rows ([bug 702](bug_702_delivery_of_same_rows.md)).
- **Failed attempt.** `1c2fb945` counted equal rows as the same snapshot in every rule. One unchanged bank then blocked ordinary nights, and the log showed every organization whether a table had changed ([bug 858](bug_858_log_shows_unchanged_table.md)).
- **Fix.** An approval of a template, or with `--allow-absent`, also starts the comparison of deliveries, and `approve` says so. It covers the retained snapshots too, since owners usually allow an absence after their delivery. `log/repeated_rows.h` objects only if no owner that both runs read has other rows. One approval then permits one more answer. The rules apply to batches with `compares_repeated_rows`, so earlier entries replay as before.

| Option | Verdict |
| --- | --- |
| Count `$as_of` as any other argument | A holiday on which no bank's rows change would have no report. It is exempt if it is a new business date of the batch |
| Apply the rule on absences to owners that join or leave | An owner that has left cannot consent, so a static table would block the report for good |
| Ask again for each night after a run without an owner | With one other owner whose table is static, every night would need consent. A pair that the recipient has ends the objection, as on the same snapshots |

- **What remains.** One changed value of any owner makes the night new, also if the query does not read it. Two business dates on the same rows show the rows between them. An approval from before the fix, or one that no longer has `--allow-absent`, starts no comparison.
- **Cost.** Every organization sees when an owner of an approved template, or one that passes `--allow-absent`, delivers the same rows again.
- **Changed tests.** Four redelivered the same rows to get another answer. `controlled_inputs.same_rows_for_new_dates` now expects a refusal. `test_a_template_is_requested_approved_and_revoked_by_id`, `indirect_releases.template_argument_outside_of_sample` and `withheld_outputs.part_of_absent_owner` approve again.
- **Tests.** `repeated_deliveries.other_argument_on_repeated_rows`, `arguments_over_several_nights`, `absent_owner_on_repeated_rows` and `comparison_is_announced`.
