# Bug 958: a standby mirrors its state to a coordinator with a revoked key

- **Found by** an independent test of the fixes of membership and failover, by a model.
- **Symptom.** Only the coordinator ran with the member file of `init --revoke coordinator`. After a takeover, a coordinator with the revoked key and the same address got the mirror, answers included.
- **Cause.** A voter built its transport once, from its machine's files. Only the services applied the mirrored revocations.
- **Failed attempt.** Restarting the whole voter. A new `Voter` votes only after it has read both others, so the loss of the active coordinator just after a revocation would have left the organization without one.
- **Fix.** A coordinator's voter builds its trust store with `WithdrawnKeyStore::ApplyKeys`, as the services do. It checks the store each second and before each term. A further revocation of its organization rebuilds the transport, which closes its connections. The votes and the lease stay in memory.
- **Cost.** A passive coordinator reopens the mirror session once. An active one that stores such a key after its start ends its term, and an election follows; until that check, about a second, its voter still accepts the key. The witness has no mirror, so it uses its own member file.
- **Tests.** `revoked_voter.revoked_coordinator_after_takeover` and `revoked_voter.revocation_stored_by_active_standby`.
