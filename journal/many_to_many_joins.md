# Many-to-many joins

## Problem

Above 2^23 pairs, a join gave each row 32 slots and failed at run time if a key had more (`ranked_build.cc` in `fa74af5`). The published bound of insurance 10 is
110 rows on one key at full scale. `EXISTS` on an interval sorted twice, with all probe columns.

## Options

| Option | Padded pairs for insurance 10 (23 million rows per side) |
| --- | --- |
| 32 slots per row | 750 million, and incomplete |
| Rows times the published rows per key | 2.5 billion (estimate) |
| Expansion to the product of the two Euclidean norms of rows per key | about 190 million (estimate) |
| **The same, summed over the pairs of owners that can match** | 59 million |

The maximum per key is a poor bound under Zipf keys; the norm is not. For `a.insurer_id < b.insurer_id`, a probe row sorts just before the first
owner that it can match, so the other owners' rows are never paired.

The expansion uses two sorts by row index. A monotone routing network would send less, but needs 28 exchanges between partitions. Expanding within
partitions needs slack for a key of 110^2 pairs, which costs about what a columnsort does.

## Without a bound

Under `size_disclosure = "tables"`, nothing public bounds the pairs. Assuming a bound runs most real joins, but can fail a night after its bytes are spent.
Refusing is the default, as I8 demands. Assuming by default was tried (`3377120`), because three independently written nights each had a refused report; two of those now have
proven bounds. With `max_join_expansion`, the bound is assumed where every other plan exceeds the limits. A cheaper plan with an assumption never replaces an affordable one without: the first version let it, and would have turned 30 GB
nested loops that always succeed into joins that can fail. The assumption is never a property of the plan, because ring widths follow from those and nothing would check them.

The register of liquidity 27 joins a `UNION ALL` of hierarchy levels. Its proven bound was 2 * 10^12 rows. A union now bounds its rows per key, and the report plans 23 GB.

## What each change gained

Planned GB at 2.4 billion rows, approved sizes, one change after the other.

| Report | Change | GB |
| --- | --- | --- |
| insurance 10 | 32 slots | 3,511 |
| | Expansion join | 2,100 |
| | The search may keep `count(DISTINCT)` on the same join, instead of on a copy | 620 |
| insurance 29 | Two sweeps over a union | 3,356 |
| | Band join: one sort, and counts return to the probe rows | 739 |
| | Owners partition by the key's hash, and counts use the ring of the rows per key | 216 |

I expected 1.6 kB per row from the band join across partitions, and `explain` gave 3.3 kB. Within partitions it is 0.9 kB.

## Sums over an interval, and sorts within partitions

"The same customer at another bank within 30 days" was the costliest report of a fresh night (households 25), and of most of 50 join queries written to find such cases.
The sweep carried all columns of both sides through a window, once per owner; a difference of dates could not be split at all, so it fell to the expansion.
Planned GB at 2.4 billion rows with default sizes, unless marked. Households and the three liquidity queries use extrapolated manifests.

| Report | Before | Band sums, date ranges and partitions by key | Key numbers |
| --- | --- | --- | --- |
| households 25 | 1,451 | 436 | 436 |
| households 25, approved sizes | about 1,030 | 150 | 150 |
| insurance 29 | 3,818 | 3,025 | 1,104 |
| insurance 29, approved sizes | 215 | 116 (extrapolated bounds) | 99 (the same) |
| insurance 10 | refused | about 4,000 | 2,355, also with less assumed padding |
| insurance 10, approved sizes | 617 | 306 | 295, by dropping an unused index |
| `EXISTS` a transfer within two days, 520 million rows on each side | 9,524 | about 3,200 | 1,003 |
| Transfers within 30 days of a new account | 46,715 | about 1,100 | 796 |

Expanding within partitions gained after all. The earlier estimate took 110 rows per key on each side; by pairs of owners a key has at most 4,600 pairs, and the largest
partitions pad 59 million pairs to 98 million.

I expected the running sums to dominate. It was the sort by a fingerprint of 100 bits, at 1.5 kB per event. Rows arrive in key order, so one row per run can be sorted
instead, and the events then sort by about 35 bits at 0.5 kB.

Three later changes took insurance 10 from 287 to 207 GB, and from 2,288 to 1,732 with default sizes. The pairs of a key are adjacent, so the aggregate above sorts only by its
other columns (100 to 61 GB). A routing network replaces the sort that copies probe rows to their pairs, and a self-join numbers its keys once (together 173 to 131 GB).

The differential tester found one wrong answer in this work: `b > a - 90` is not `b - a >= -89` if both dates are infinite. The rewrite now needs a finite range for one of them.

`sum_band_matches` marks the join instead of adding an operator, so DuckDB can still evaluate the plan in tests, and every other method stays correct for it.
The bounds of insurance 29 in `manifests.json` were counted by DuckDB on the full-scale data, and rounded with the mean noise.

## Not built

| Design | Estimate |
| --- | --- |
| A bitmap of days per key for `EXISTS` | About 150 GB instead of 1,003 for a range of 92 days; no gain at 365 days with few rows per key |
| Pairs per key and week as a published bound | 38 instead of 59 million pairs: the Cauchy-Schwarz bound stays weak between a large and a small owner |
