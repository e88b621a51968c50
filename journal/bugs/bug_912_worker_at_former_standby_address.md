# Bug 912: a worker at a former standby's address was taken for the coordinator

- **Found by** an independent test of operations, by a model.
- **Symptom.** An organization removed its standby, and started a worker at that address. The other organizations alternated between it and the coordinator, so batches or the log waited.
- **Cause.** Every node answered the probe that finds the active coordinator. The others keep the standby's address in their member files, and in every adopted policy.
- **Fix.** Only a coordinator answers the probe, so an obsolete `standby_address` is like that of a standby that is down.
- **Test.** `StandbyDialingTest.SkipsAWorkerAtTheAddressOfAFormerStandby`.
- **Cost.** None.
