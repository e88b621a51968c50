# Bug 943: another set of owners permitted another argument on the same rows

- **Found by** an independent test of the fix of [bug 878](bug_878_other_argument_on_equal_rows.md), by a model, before any release had that fix.
- **Symptom.** The owners deliver the same rows again. A template then runs with another argument, or a report with another list under `--allow-changing`, if the run also lacks the recipient's part or a late owner. The two answers differ by one row.
- **Cause.** `FindExposedChange` compared only runs on the same parts, and only the tables under `--allow-changing`. The rule on the same snapshots has neither condition.
- **Fix.** It compares runs with any set of owners, and every controlled table, including a part that only one run reads. An owner that the earlier run lacked makes the night new only with rows first delivered after that run, or [for a later date](bug_986_refused_backfill.md). Otherwise one run without an owner would block its later nights.
- **Cost.** On a night on which no owner's rows changed, a run without the recipient's part needs consent, as on the same snapshots.
- **Tests.** `repeated_rows_and_absences.argument_without_recipient`, `argument_with_omitted_owner`, `changed_list_with_omitted_owner` and `changing_table_without_owner`.
