# Bug 803: the limit on a batch counts no gates (open)

- **Found by** an independent test of the fixes of capacity, by a model.
- **Symptom.** `approve` of 60 one-line `string_agg` queries on strings of 32 bytes takes 3.4 GiB at the coordinator, and refuses none.
- **Cause.** By reading: the limit of bug 711 counts constants and operations, while each query keeps its own circuits until the batch is lowered.
- **Fix.** None yet. A limit on gates needs the gate counts of the nights, which must still run.
- **Test.** `oversized_queries.batch_with_large_circuits` is expected to fail.
