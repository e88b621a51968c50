# Pairs without a sort, and compactions that keep blocks aligned

## Problem

With approved sizes, the insurance night planned 532 GB. A listing of bytes per operation showed where q10 (203 GB) and q16 (67 GB) spent theirs.
All figures are planned GB at 2.4 billion rows under the hybrid policy. No run at this size measured them.

| Part of q10, for 98 million padded pairs | GB |
| --- | --- |
| The sort that fetches each pair's build row | 41 |
| Two 28-bit counts per pair, and the 94-bit ring of their product | about 39 |
| Moving and comparing a 100-bit key, only to find the groups of `count(DISTINCT)` | about 19 |
| Sorting the pairs by their owners, and then bucketing as many padded groups | about 29 |

q16 computed a quotient for each of 6.5 million listed keys and quarter, although only 2 million securities exist.

## Each change

| Change | Report | GB |
| --- | --- | --- |
| The pairs of a key and a probe owner are a Cartesian product, so a placement replaces the sort. The routing network moves rows by 3 bits per step | q10's join | 127 to 84 |
| That order has each key and pair of owners in one run, of which the key counts allow 15 million. `adjacent_aggregate` sums them | q10's aggregates | 75 to 43 |
| Owners do not group rows by an amount that each pair needs from both sides | q10 | 127 to 88 |
| A compaction of keys keeps the blocks aligned, and a large domain bounds those keys | q16 | 67 to 29 |

The first two were measured together, by operator. The join's figure includes the key that no longer moves.
A product needs a copy of the build blocks per class of probe blocks. Where those exceed a task, and across partitions, the sort remains.

The ungrouped rows have other statistics. Counted on the generator's full-size query with seed 1, all 24 lie within the earlier bounds, so `manifests.json` has those under the new names.
That rows rarely agree on a wide DECIMAL is a heuristic: many equal amounts per key now cost pairs that the grouping saved.

Only `snapshot add` checks a large domain. Its size is therefore no property of the plan, from which ring widths would follow. Only the compaction uses it, and checks it: if the table has shrunk [Bug 738](bugs/bug_738_shrunk_public_domain.md) removed that use.
below the keys that the owners hold, the query fails, as it does for a small domain.

## Estimated, not built

| Design | Estimate |
| --- | --- |
| Partitions of twice the size, to pad 59 million pairs to 88 instead of 98 million | 8 GB less, with tasks at their row limit |
| Positions of the rows from the sort of their runs, instead of a second sort | 7 GB less |
| Two tournaments instead of two scans for each of q29's six extremes | 8 to 12 GB less |
| A secure merge, at the [earlier estimate](workload_cliffs.md#merging-sorted-lists) of 460 instead of 558 bytes per key | about 14 GB less for the night |
| q10 with default sizes, by dominance sums over date and amount instead of pairs | over 900 GB for 305 million rows; it is still refused |
