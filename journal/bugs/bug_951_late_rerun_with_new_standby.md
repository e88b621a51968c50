# Bug 951: a late rerun failed if a new standby party took over

- **Found by** an independent test of the fix of [bug 817](bug_817_rerun_overtaken_by_policy.md), by a model, before any release had that fix.
- **Symptom.** A policy adds a standby party before the recipient sees an overflow, and every owner approves again. The standby replaces a party during the rerun, and the query fails.
- **Cause.** `DecideRerun` preferred the policy that accepted the query, which permits the new party no shares.
- **Fix.** If the running policy names another party and all queries can run under it, the rerun uses it.
- **What remains.** Without the new approvals, such a replacement ends the rerun, since no owner has permitted shares at that party. That is what approvals require, so no fix is possible.
- **Changed test.** `late_reruns.rerun_after_removed_inputs` replaced a text that the file did not have, and so removed no owner. It now does, and each replaced text must occur.
- **Test.** `rerun_with_new_standby.rerun_during_replacement`.
