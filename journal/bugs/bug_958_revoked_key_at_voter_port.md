# Bug 958: a standby mirrors its state to a coordinator with a revoked key

- **Found by** an independent test of the fixes of membership and failover, by a model.
- **Symptom.** Only the coordinator ran with the member file of `init --revoke coordinator`. After a takeover, a coordinator with the revoked key and the same address got the mirror, answers included.
- **Cause.** A voter builds its transport once, from its machine's files. Only the services apply the mirrored revocations.
- **Status.** Open; no fix has been tried. The revocation arrives while the voter runs, so the transport must replace its trust store and close connections. A restart of the voter during a takeover could lose the majority.
- **Workaround.** Copy the member file to all three voters and restart them. Either the standby or the witness suffices to stop the mirror.
- **Test.** `revoked_voter.revoked_coordinator_after_takeover`, an expected failure.
