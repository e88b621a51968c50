# Bug 982: a late rerun sent keys to a viewer that the running policy had removed

- **Found by** the model that fixed [bug 817](bug_817_rerun_overtaken_by_policy.md), before any release had that fix.
- **Symptom.** A policy replaces one organization in `visible_to` with another before the recipient sees an overflow. The rerun sends the owners' keys to the removed one again.
- **Cause.** A rerun under the policy that accepted the query kept all its viewers that were still members.
- **Fix.** `AdaptEarlierPolicy` keeps only the viewers that both policies name for the column. The column does not become hidden from a recipient that lost its visibility, so the approved answer is neither refused nor withheld.
- **Cost.** Without a common viewer, as after a table was renamed, the rerun uses the oblivious index, and fails if that plan exceeds a limit.
- **A related question.** A query that reads only columns that are visible to its recipient has no guard. That breaks no promise: those columns are not hidden from it, each owner approves the query, and `approve` says what it shows. For any other recipient, they are hidden and guarded (`AggregateGuardTest.AVisibleColumnIsGuardedUnlessTheRecipientIsItsViewer`).
- **Tests.** `late_reruns.rerun_after_replaced_viewer` and `AggregateGuardTest.AnEarlierPolicyKeepsTheAnswerOfAFormerViewerButSendsItNoKeys`.
