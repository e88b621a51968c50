# Bug 944: one consented pair of answers permitted further pairs on the same rows

- **Found by** an independent test of the fix of [bug 878](bug_878_other_argument_on_equal_rows.md), by a model, before any release had that fix.
- **Symptom.** An owner consents once to answers with and without it. After the others deliver the same rows again, the recipient gets such a pair for any other argument, and so that owner's contribution.
- **Cause.** `ListExposedOwners` took any earlier run on the same parts for the existing pair, whatever its arguments and controlled tables.
- **Fix.** That run must have the same arguments and controlled tables, but for what a new business date permits. Otherwise `ListSubtractableRuns` decides on all runs on the same rows, as it does on the same snapshots.
- **Later fix.** A run with the owner was exempt if its controlled tables had changed ([bug 985](bug_985_pair_by_irrelevant_change.md)).
- **Test.** `repeated_rows_and_absences.second_pair_on_repeated_rows`.
