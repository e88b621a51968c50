# Clustering at `snapshot add` against an exchange at query time

## Problem

A counterparty's rows arrive in random order, spread over all of a bank's files. Per-counterparty aggregation needs them in one place. Partial
aggregation helps little: 2 million unclustered loan rows still gave 376,000 narrow groups (19%), against about 5% in a clustered segment.

## Options

Both are built. The planner treats clustering as a property of a scan and inserts an exchange wherever that property does not suffice;
`QueryJobOptions::use_clustering` switches it off. Measured on `bank1` at 24 million rows, as in `shared_scans.md`:

| Variant | CPU seconds | Peak MiB with 4 task threads |
| --- | --- | --- |
| Clustered and sorted | 29.2, 27.7, 27.2 | 309 |
| The same segments, with exchanges as if they were not clustered | 50.5, 50.1, 50.7 | 799 |
| Clustered, not sorted (one run, beside a sorted run of 28.6) | 36.0 | |

The second row understates the cost of an exchange, because its partial aggregates still profit from the clustered rows, and no network was involved.

**Chosen: cluster and sort.** `snapshot add` needs an exchange in any case, to check unique keys and count distinct keys exactly, and with clustering
the keys that contain the clustering columns need none of their own. Sorting costs about 0.85 µs per row there, and makes segments 7% smaller.
In all, `snapshot add` of `loans` took 3.5 µs of CPU per row without sorting, and 4.9 µs with sorting in segments of 5 million rows that spill. That
extrapolates to 210 s for 1.7 billion rows on 40 cores, without the network. With 512 segments, a split task of 2 million rows peaked below 450 MiB.

## Details that matter

- The bucket is `hash(hash(key)) % n`. DuckDB's hash tables index by the bits of `hash(key)`, which must not be constant within a segment.
- A key with few values would leave most rows in one segment. A sample of each file decides whether to cluster at all.
- Tables with different segment counts are not coarsened to a common count, since the coarser stage would repeat the larger table's scan. Their
  partial aggregates are exchanged instead.
- A hot key is not split. At full scale the largest counterparty has 2.6% of a bank's rows, so its segment is about 8 times the average. Its task
  is listed first. It is one core's whole share of the work on 40 cores, and the critical path on 80.
- A segment above 8 million rows is not sorted. In the first full-scale run, sorting the hot key's 30 million rows spilled more than the
  3.1 GiB that its worker's disk had free, and the task failed until other tasks had released their files.

## Open: streaming

The partition hash has a seed per batch and the clustering hash has none, so every partition needs every segment's task. Assembly tasks finish in partition
order, but none starts before the scan ends. To overlap the scan with the secret stage, the partition could be the clustering hash plus a seeded offset of
up to 1/16 of its range; a partition would then depend on 1/16 of the segments. All owners must then use one hash for both, and the overflow bound
needs a new argument.
