# Bug 711: a batch took memory at every party in proportion to its queries

**Found by** an independent test of capacity, by a model. Eight queries of 80 bytes, which nobody approved, took 1.6 GB at another organization's worker and 2.3 GB at its coordinator.

**Cause.** The child process limited each query alone. Every node then compiled the whole batch, and kept the public rows, the bound plan and the program of each query until the end. The plan cache counted plans, and not their bytes.

**Fix.** The child reports the bytes of a query's constants and public rows, and its operations. `submit`, `approve` and `explain` refuse, in order, each query that would take the batch above 256 MiB or 4 million operations. DuckDB's bound plan is freed after the import. The plan cache keeps at most 128 MiB of constants beside its newest plan.

| Option | Verdict |
| --- | --- |
| Sum the children's peak memory | Not deterministic, and its noise adds up over 1,000 queries |
| Stop each node's compilation at a limit | Threads would decide which query is refused |
| Count values in the child | **Chosen** |

The nights with manifests need at most 2.3 MB and 285,000 operations.

**Tests.** `oversized_queries.batch_with_large_constants`.

**Cost.** Public rows that several queries share count once for each. Batches of up to four queries still compile concurrently, each within the limit.
