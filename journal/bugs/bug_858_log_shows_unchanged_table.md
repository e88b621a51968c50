# Bug 858: the log showed whether a private table had changed

- **Found by** the project's leakage test, before any release had the bug.
- **Symptom.** In every federation, each organization could see whether an owner's delivery had the rows of an earlier one. That is not among the public metadata (I2).
- **Cause.** The first fix of [bug 702](bug_702_delivery_of_same_rows.md) logged a keyed hash of every private snapshot's rows.
- **Fix.** No hash is logged. The owner keeps a digest of each snapshot, and logs `equal_versions` only if the rows are equal and one of its current approvals lists the table in `compared_tables`. `approve` sets that list only for `--allow-changing`, and reports the disclosure. The digests also cover snapshots that precede the approval.
- **Cost.** Bug 702's protection needs that term from every owner; its file lists what remains. A recipient's private table counts as changed with each delivery, unless the recipient passes the term too. One small file per private snapshot stays at its owner's coordinator.
- **Changed test.** In `repeated_deliveries.second_answer_on_repeated_rows`, the recipient also passes the term, since its list returns to earlier rows.
- **Tests.** `TrafficTest.DependsOnlyOnManifestsAndPermittedKeys` and `controlled_inputs.equal_rows_are_logged_only_with_consent`.
