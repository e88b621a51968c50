# Bug 944: one consented pair of answers permitted further pairs on the same rows

- **Found by** an independent test of the fix of [bug 878](bug_878_other_argument_on_equal_rows.md), by a model, before any release had that fix.
- **Symptom.** An owner consents once to answers with and without it. After the others deliver the same rows again, the recipient gets such a pair for any other argument, and so that owner's contribution.
- **Cause.** `ListExposedOwners` took any earlier run on the same parts for the existing pair, whatever its arguments and controlled tables.
- **Fix.** That run must have the same arguments and controlled tables, but for what a new business date permits. Otherwise `ListSubtractableRuns` decides on all runs on the same rows, as it does on the same snapshots.
- **What remains.** A run that includes the owner, with arguments that have run with it before, needs its consent only if a run without it had the same controlled tables. Otherwise one absence would block every night under `--allow-changing` while the other owners' tables are static. A private table of the recipient that is delivered again counts as another one, unless the recipient has it compared.
- **Test.** `repeated_rows_and_absences.second_pair_on_repeated_rows`.
