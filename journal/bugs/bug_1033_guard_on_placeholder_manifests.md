# Bug 1033: `approve` before the first delivery refused a report that runs

- **Found by** an independent test of the fix of bug 998, by a model. No release has the bug.
- **Symptom.** Without snapshots, `approve` of two counts and four averages failed after 15 to 30 s, and advised `--allow-detail`. After the delivery it succeeded, and the report ran. Smaller reports took 11 to 15 s instead of 0.3 s.
- **Cause.** `approve` compiled the guarded plan on placeholder manifests. Their row bound is so small that every summed column counts as a flag, which gives the largest possible guard.
- **Fix.** `approve` compiles the guarded plan only if every owner has delivered the query's private tables. Otherwise it prints the unguarded cost and says so. Admission screens the guarded plan in any case.
- **Cost.** An early approval gets no warning of a guard that will exceed a limit.
- **Test.** `guarded_plan_limits.approval_before_delivery`.
