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
partitions needs slack for a key of 110^2 pairs, which costs about what a columnsort does. Neither was built.

## Without a bound

Under `size_disclosure = "tables"`, nothing public bounds the pairs. Assuming a bound runs most real joins, but can fail a night after its bytes are spent.
Refusing is the default, and `limits.max_join_expansion` opts in. Insurance 10 therefore needs that limit or approved sizes.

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

## Remaining excess

Of insurance 10, 377 GB are the join and most of the rest is the sort of `count(DISTINCT)`. Far fewer than 59 million pairs are within seven
days, but no owner can bound that alone. Sums over an interval join still use the sweep, which carries the probe's columns through its sort.
