# Bug 874: a party whose workers were only refused was replaced

- **Found by** an independent test of the server's fixes, by a model.
- **Symptom.** After `set-key`, a computing party restarted its coordinator, and its worker more than `replacement_timeout_seconds` later. The standby party replaced it irreversibly.
- **Cause.** Since the fixes of bugs 843 and 844, a refused worker is not live, and a party without live workers is lost.
- **Fix.** For the replacement, a refused worker counts while it sends heartbeats. The manual says to restart the workers first.
- **Test.** `refused_workers.party_with_only_refused_workers`.
- **Cost.** Batches wait for a party whose workers are all refused until it restarts or stops them, also with a standby party.
