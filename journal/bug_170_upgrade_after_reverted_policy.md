# Bug 170: an upgrade makes a snapshot unusable after a reverted policy change

- **Status.** Open.
- **Found by** an independent test of policy changes and recovery, by a model.
- **Symptom.** Under a release with log format 1, an owner delivered under a second policy, and the first one was restored. After the upgrade, queries were refused with "has no snapshot".
- **Cause.** Format 1 ignored snapshots of other policies. Since format 2 the latest snapshot supersedes the others under every policy. It cannot be carried over, because those releases stored no policies.
- **Not changed.** Reading the earlier snapshot again would silently answer from a superseded delivery, and nothing tells what the later one was checked against. The refusal stays.
- **Fix.** `doctor` names the snapshot and the remedy, and the changelog has the upgrade step.
- **Tests.** `policy_history.lost_policy_is_reported`, and `reverted_policy_upgrade.upgrade_after_reverted_policy`, which is expected to fail.
- **Cost.** That owner adds the table once more.
