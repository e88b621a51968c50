# Bug 803: the limit on a batch counted no gates

- **Found by** an independent test of the fixes of capacity, by a model.
- **Symptom.** `approve` of 60 one-line `string_agg` queries on strings of 32 bytes took 3.4 GiB at the coordinator, and refused none.
- **Cause.** The limit of bug 711 counted constants and operations, while each query keeps its own circuits until the batch is lowered. These had up to 3.5 million gates each.
- **Fix.** The child process also reports the gates of a query's distinct circuits, and a batch has a limit on them, which bug 871 corrected. The nights with manifests need at most 1.1 million.
- **Test.** `oversized_queries.batch_with_large_circuits`.
- **Cost.** A query beyond the limit is refused, and goes into another batch.
