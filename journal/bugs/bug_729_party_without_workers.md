# Bug 729: a party whose workers were all lost was never replaced

- **Found by** an independent test of the documented limits, by a model.
- **Symptom.** Batches waited for "the workers of c", although a standby party existed.
- **Cause.** `PartyMonitor` probed only the log's replica.
- **Fix.** A probe reports whether the party has a live worker. Time without one counts as an outage, but only while the probing organization has one itself. So a common maintenance of all workers, or a standby party without workers, does not use up the only replacement.
- **Tests.** `standby_party.party_without_workers` and `sequencer_without_workers`.
- **Cost.** A party that stops all of its workers for `replacement_timeout_seconds` now loses its role.
