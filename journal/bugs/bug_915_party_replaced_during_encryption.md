# Bug 915: a party was replaced while its workers encrypted their files

- **Found by** a review of the replacement of parties, by a model.
- **Symptom.** After `set-key`, a party's workers needed longer than `replacement_timeout_seconds` to encrypt their segments. The standby party replaced it for good.
- **Cause.** A node encrypts its files before it starts, so it sent no heartbeats.
- **Fix.** A worker that has loaded its data key sends a heartbeat without content meanwhile. Its coordinator lists it as refused, with that cause, and a refused worker already counts as present.
- **Test.** `refused_workers.party_with_encrypting_workers`.
- **Limit.** A coordinator still answers nobody while it encrypts its answers and output shares. The log's reconciliation uses the same probe, so a node without its log cannot answer it. `docs/encryption.md` says how to keep that short.
