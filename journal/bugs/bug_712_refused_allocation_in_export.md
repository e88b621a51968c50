# Bug 712: a refused allocation during compilation was a segmentation fault

**Found by** an independent test of capacity, by a model, with nodes under `RLIMIT_DATA`.

**Cause.** `ResultStream::ReadBatch` had DuckDB export each chunk to Arrow, which does not check its allocations. Every reader of DuckDB's rows was exposed, local tasks too. By reading, GMP had a like fault: it aborts at once if `malloc` fails.

**Fix.** `ResultBatch` copies the chunk's vectors itself, so a refused allocation throws `std::bad_alloc`, which is retried. In a node, GMP's allocations wait for memory as small ones of `operator new` do.

**Tests.** `ResultBatchDeathTest.RefusedAllocationThrows`, `AllocationRetryDeathTest.BigIntWaitsForMemory`.

**Cost.** The values are copied once, as before. Not measured.
