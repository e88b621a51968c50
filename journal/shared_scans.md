# Shared scans in the local stage

## Problem

The nightly batch compiles to 123 relations over all owners. Most of a bank's are one or two aggregate calls by the counterparty and a few small
columns. Evaluated one by one they run at 0.21 million rows/s per core, which is 200 s for the largest bank's 1.7 billion rows on 40 cores.
The target was 1.5 million rows/s per core. **It is not met.**

## Measurements

`bank1` at 24 million rows (16.8 million rows of its own), process CPU time of its whole `QueryJob`. `benchmarks/local_stage_benchmark.cc` runs the same
three variants. The 32-core machine had a load average of 55 to 75, so absolute figures are pessimistic by an unknown factor. The variants
ran at the same time, three times.

| Variant | CPU seconds | Million rows/s per core |
| --- | --- | --- |
| One scan per aggregation (`share_scans = false`) | 79.5, 78.6, 78.4 | 0.21 |
| Shared scans, 16 segments per table | 29.2, 27.7, 27.2 | 0.57 to 0.62 |
| Shared scans, 2 segments per table (3 to 5 million rows each, as at full scale), one run | 20.4 | 0.83 |

The last row is faster, presumably because a task has a fixed cost: about 70 small statements took 0.3 to 0.4 s of a 2 s task.

## Options

1. **One GROUP BY with a conditional sum per relation.** Not built: 40 conditional sums measured 1.2 million rows/s for that statement alone,
   against 4 million for a GROUP BY on two more small columns.
2. **Narrow, then wide** (chosen). One aggregation groups by all members' groups and predicates and computes each distinct call once; its rows
   are about 5% of a segment's. A second one per distinct set of groups applies the predicates.
3. **Own hash aggregation in C++ over one DuckDB projection.** Estimated at 550 ns per loan row. Not built: it would bypass the SQL engine that
   an owner may want to replace.

The first version merged only aggregations with identical joins, and made 10 passes over `loans`. Three rewrites removed 6, and a lower limit on
the groups of one scan added one:

| Rewrite | Passes removed | Their time in a 2.0 s task |
| --- | --- | --- |
| Aggregate each branch of a union, also beside a branch that cannot share a scan | 2 | 0.14 s |
| Treat a semi or anti join as part of the shared source | 2 | 0.25 s |
| Let aggregations without a lookup share a source that has a lossless one | 2 | 0.12 s, less the added groups |

Together they gave no gain that could be told from the noise (35 s before, 36 s after, at load averages of 29 and 67).
Sorting segments did: see `segment_clustering.md`.

## Where the rest goes

Nanoseconds per loan row for one sorted segment, best of four:

| Statement | ns |
| --- | --- |
| Read and hash 11 columns | 127 |
| Join `fx_rates`, count by counterparty | 44 |
| The same with 8 calls | 142 |
| and 3 small groups | 194 |
| and 3 more groups that the others determine (the owner column, a negated condition, a condition on a group) | +65 |
| and 3 `sum(CASE ...)` | +90 |
| and 1 sum of a DECIMAL(38) product | +130 |

The profile is flat: string comparison in hash tables is about 13%, and Tercet's own encoding 5%.

## Tuning the narrow aggregation

The costliest statement, on 5 million loan rows, edited by hand one step at a time. CPU seconds of three runs, at a load average of 30:

| Step | Seconds | Built |
| --- | --- | --- |
| As it was | 1.60, 2.01, 2.04 | |
| Compute groups that other groups determine after the aggregation | 1.19, 1.35, 1.68 | Yes, but for the owner column |
| Group by the branch number of a CASE instead of its string | 1.30, 1.61, 1.54 | No gain |
| Compare dates as dates, not as timestamps | 1.08, 1.31, 1.28 | Yes |
| Compare DECIMAL(19,3) values in 64 bits, and repeat the statement if that overflows | 0.82, 1.04, 1.02 | Yes |
| Multiply by the looked-up rate after the aggregation | 0.60, 0.78, 0.70 | No |

The last step would drop the overflow check of each row's product, on which the widths of the secret sums rely, and a check per group costs most of the gain.
Disabling DuckDB's compressed materialization, join filters or statistics propagation gained nothing.

`bank1`'s whole job with two segments per table went from 16.5 and 15.6 CPU seconds to 12.4 and 14.0 in paired runs. Later runs took 13.7 to 14.9 s, which is
**1.1 to 1.2 million rows/s per core**. The batch makes six passes with about 50 aggregate calls and many CASE expressions, and no function has more than 4% of the profile. The
4 million rows/s of a plain GROUP BY are out of reach in this engine. Since the scan overlaps the secret stage, only its first 3 s delay a batch.

Treating the year, quarter or month of a date as a column with few values merged one more pass, and removed an exchange of 256 by 256 tasks for 20 groups.

## Errors

The narrow aggregation evaluates every expression on every row, so it can fail where no member would. DuckDB's `TRY` was rejected for this,
because it turns `a OR b` into NULL where a WHERE clause would have skipped a failing `b`. Instead a task that sees an error runs each member
alone, with each expression guarded by the member's predicate, and then the members that succeeded. The output columns stay the same, so later stages
are unaffected. A sum that can overflow gets its own wide aggregation.
