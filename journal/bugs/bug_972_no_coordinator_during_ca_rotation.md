# Bug 972: an organization had no coordinator during a rolling CA rotation

- **Found by** an independent test of the fix of [bug 958](bug_958_revoked_key_at_voter_port.md), by a model.
- **Symptom.** The new files were in place at all voters, and the active coordinator restarted first. The other one took over, and gave up its term within a second. None was active until it restarted.
- **Cause.** Its voter adopted the new CA while it kept its certificate from the retired one, so it refused the witness, and the restarted coordinator refused it.
- **Fix.** A running voter adopts revocations only under the CA with which it started.
- **Test.** `rolling_ca_rotation.takeover_during_ca_rotation`.
- **Cost.** A voter accepts the retired CA until its process restarts, which the rotation requires of every node.
