# Bug 593: a query that its new plan refuses fails the whole batch

- **Found by** an independent test of failover, by a model.
- **Symptom.** After the replacement of a party that is also an owner, one query of an accepted batch needed more than `limits.max_bytes`. All unanswered queries failed with its refusal.
- **Cause.** `VerifyPlan` left a refused query to `FailRefusedQueries` only in a batch of an earlier release, and not in one with `has_replaced_party`.
- **Fix.** It does so in both. The plan hashes must still be equal.
- **Tests.** `refusal_after_replan.refused_query_fails_alone`. The fix of [bug 908](bug_908_matrix_product_without_replaced_party.md) left no known query that one build accepts and then refuses after a replacement, so the case restores a batch of release 0.3.0.
