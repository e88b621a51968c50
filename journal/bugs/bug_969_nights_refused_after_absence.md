# Bug 969: one consented absence blocks later nights of a template (partly open)

- **Found by** an independent test of the fix of [bug 944](bug_944_further_pairs_on_equal_rows.md), by a model, before any release had that fix.
- **Symptom.** After one run `--without d`, complete nights are refused while the other owners' rows are static, although d delivers new rows: the second run of a night with `$as_of`, and each run with an argument that never ran with d.
- **Cause.** `ListExposingRuns` looks for an existing pair with the same arguments. The first run of a night made its date no longer new, so `$as_of` counted as another argument for the second. A new argument has no pair.
- **Fix.** For a run with the owner, only a run without it on that date makes `$as_of` count. Controlled tables are compared as before.
- **Open.** A new argument still needs d's consent for each run. No fix was built. Dropping the comparison of arguments for runs with d was considered and not shown to be safe: another argument may select the same rows of the other owners, so the difference from the old answer is d's contribution for an argument that d's consent did not cover.
- **Tests.** `nights_after_absence.two_runs_after_absence`; `nightly_argument_after_absence` is expected to fail.
