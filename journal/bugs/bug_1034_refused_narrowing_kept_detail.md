# Bug 1034: a refused narrowing left `--allow-detail` in force

- **Found by** an independent test of the fix of bug 998, by a model. No release has the bug.
- **Symptom.** An owner approved a query again without `--allow-detail`. As the guarded plan exceeded `max_rounds`, the command failed, and the next run released a group of one customer under the earlier terms.
- **Cause.** `approve` took the guarded plan's refusal as its own, and so recorded no terms.
- **Fix.** `approve` records the terms, and warns with the cause and the remedy. Admission refuses the run.
- **Cost.** `approve` exits with 0 for a query that cannot run under its terms on the current snapshots.
- **Tests.** `guarded_plan_limits.narrower_terms_replace_allow_detail`. `guard_exceeds_limit_at_approval` expected the refusal of `approve`; it now expects the warning and the refusal of the run.
