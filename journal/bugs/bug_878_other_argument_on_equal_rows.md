# Bug 878: a delivery of the same rows permits another argument (open)

- **Found by** an independent test of the fixes of the guard, by a model.
- **Symptom.** An owner delivers the same rows again. A template then runs with another argument, or a report without an owner, and the two answers differ by one row or by that owner's total.
- **Cause.** These rules compare versions. Only that of `--allow-changing` compares rows ([bug 702](bug_702_delivery_of_same_rows.md)).
- **Failed attempt.** `1c2fb945` counted equal rows as the same snapshot in every rule. One unchanged bank then blocked ordinary nights, and the log showed every organization whether a table had changed ([bug 858](bug_858_log_shows_unchanged_table.md)).
- **Not tried.** Comparing rows for every approved template and `--allow-absent`, announced by `approve`, and refusing only if no owner's rows changed.
- **Test.** `repeated_deliveries.other_argument_on_repeated_rows`, an expected failure.
