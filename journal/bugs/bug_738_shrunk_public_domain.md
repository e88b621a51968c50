# Bug 738: a shrunk public domain failed a query that did not read it

**Found by** an independent test of the documented limits, by a model. After `securities` shrank from 6,000 to 4,200 rows, a query on `positions` alone failed with "a value exceeds the bound that the plan assumes".

**Cause.** A compaction bounded its keys by the current size of a large domain, which only `snapshot add` checks.

**Fix.** The compaction no longer uses a large domain. Using its size at each snapshot's check was rejected: the owners' snapshots may have been checked against different versions, whose union has no published size.

**Tests.** `LargePublicTableTest.ShrunkDomainBoundsNoCompaction`, which replaces a test that required the failure.

**Cost.** `insurance` q16 plans 63 GB instead of 28, and its night 1,626 instead of 1,590 (hybrid, default sizes). No other report changes.
