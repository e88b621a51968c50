# Bug 729: a party whose workers are all lost is never replaced (open)

- **Found by** an independent test of the documented limits, by a model.
- **Symptom.** Batches wait for "the workers of c", although a standby party exists. Stopping that party's coordinator starts the replacement.
- **Cause.** `PartyMonitor` probes only the log's replica.
- **Fix.** None yet, and none was built. The probe could report live workers. A replacement is final and unique, so it should also require workers at the standby party, and the fault schedules must expect it.
- **Tests.** `standby_party.party_without_workers` is expected to fail.
