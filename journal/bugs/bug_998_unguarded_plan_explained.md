# Bug 998: `explain` and `approve` described a plan that did not run

- **Found by** an independent test of the core, by a model.
- **Symptom.** Under default terms, both printed 206 rounds for a batch of 362, and succeeded for a query that `run` refused for `max_rounds`.
- **Cause.** Only a batch set `CompileOptions::guarded_queries`.
- **Fix.** `approve` without `--allow-detail` prints the guarded cost, or warns that a batch would refuse the query. Before all its tables are delivered, it prints the unguarded cost and says so. `explain` and `EXPLAIN` ask the coordinator whether an owner has approved without that option, and then show the guarded plan. Otherwise they show the unguarded one, say so, and add the guarded cost or refusal. That case exits with 0, as for detail, since the owners can still allow it.
- **Failed attempt.** `approve` first refused such a query, also on placeholder manifests, which caused bugs 1033 and 1034.
- **Cost.** Both commands compile the guarded plan as well. The user protocol has one more request. `explain --adopt-advice` still compares unguarded plans.
- **Tests.** `guarded_plan_limits.costs_follow_the_terms` and both `guard_exceeds_limit` cases.
