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

Both sides again, with segments of full-scale size, on a machine with a load average of 40 to 60. Each pair ran at the same time, three times.
`snapshot add` is one split task of 2 million `loans` rows into 256 buckets and one merge task of 4 million rows. Without clustering it distributes rows
round-robin and does not sort, but must exchange the three declared keys to count them.

| | Clustered | Not clustered |
| --- | --- | --- |
| `snapshot add`, CPU µs per row | 4.9, 4.4, 4.6 | 5.6, 5.7, 5.6 |
| Its exchange, bytes per row | 31 | 46 |
| Stored bytes per row | 23 | 34 |
| The nightly batch on 16.8 million rows, CPU seconds | 13.7, 14.9, 14.2 | 33.8, 32.3, 30.6 |
| Segments that the first partition needs, of 256 | 1 to 3 | 256 |

Clustering wins on both sides, because the manifest's exact key counts need an exchange anyway. It would lose only for a table whose first key no query uses.

**Chosen: cluster and sort.** `snapshot add` needs an exchange in any case, to check unique keys and count distinct keys exactly, and with clustering
the keys that contain the clustering columns need none of their own. Sorting costs about 0.85 µs per row there, and makes segments 7% smaller.
In all, `snapshot add` of `loans` took 3.5 µs of CPU per row without sorting, and 4.9 µs with sorting in segments of 5 million rows that spill. That
extrapolates to 210 s for 1.7 billion rows on 40 cores, without the network. With 512 segments, a split task of 2 million rows peaked below 450 MiB.

## Details that matter

- The bucket was `hash(hash(key)) % n`. That failed for strings, because differences in the last bytes of their 8-byte words cancel: a million IDs of three 8-digit fields had
  62,960 hashes, and overflowed one of 32 partitions (32,930 keys for 32,807 rows; measured). The hash now includes a copy of each string that is shifted by 4 bytes. DuckDB's hash tables index by the bits of `hash(key)`, which must not be constant within a segment.
- A key with few values would leave most rows in one segment. A sample of each file decides whether to cluster at all.
- Tables with different segment counts are not coarsened to a common count, since the coarser stage would repeat the larger table's scan. Their
  partial aggregates are exchanged instead.
- A hot key stays in one segment. At full scale the largest counterparty has 2.6% of a bank's rows, so its segment is about 8 times the average.
  Queries slice it (`hot_keys_and_stragglers.md`).
- A table whose clustering key is unique gets a segment per 262,144 rows or so. The register costs 15 µs per row in the nightly batch, nearly all of it encoding.
- A segment above 8 million rows is not sorted. In the first full-scale run, sorting the hot key's 30 million rows spilled more than the
  3.1 GiB that its worker's disk had free, and the task failed until other tasks had released their files.

## The speed of `snapshot add`

The largest bank took 255 s against a goal of 180 s. Per `loans` row, a split task spent 0.2 µs on checks, 0.2 µs on decoding the unchecked columns, 2.2 µs
on writing 256 Parquet files and 0.4 µs on the unique key. A merge task spent 0.3 µs on the unique key, 1.5 µs on sorting and writing, and 0.2 µs on copying its inputs.

| Change | Gain by itself |
| --- | --- |
| Decode the unchecked columns only after a failure | 0.2 µs per row |
| Sort by the key's hash instead of the string | The statement took 5.5, 6.0, 5.3 s instead of 7.3, 7.0, 7.5 s while it spilled, and the same without spilling |
| Give a merge task 256 bytes of memory per row, so that it does not spill | 4.9, 5.8, 4.5 s instead of 7.3, 7.0, 7.5 s. With the previous change, 4.7, 5.3, 5.3 s |
| Merge the buckets of sampled hot keys first | Up to 30 s of tail (estimate) |

No gain beyond the noise: sorting by bucket before the partitioned write, LZ4, smaller dictionaries or row groups, and Parquet version 2. A higher or lower
`partitioned_write_flush_threshold` was slower. Rewriting a file without partitions already takes 1 µs per row, so a large gain needs another exchange format than Parquet.

## Streaming

The partition hash had a seed per batch and the clustering hash has none, so every partition needed every segment, and the secret stage started
only after the whole scan: 70 s into the first full-scale run.

| Option | Segments that a partition needs | |
| --- | --- | --- |
| Cluster by the seeded hash | 1 to 2 | A new seed would need new snapshots at all owners |
| The clustering hash plus a seeded offset of up to 1/16 of its range | 1/16 | Each slow segment delays 1/16 of the partitions, and a new seed cannot cure a range that is too full |
| The clustering hash alone, until a partition overflows (chosen) | 1 to 2 | Works on stored snapshots |

A bucket is the low bits of the hash, so a partition is a range of the bit-reversed hash. That nests for any two segment counts, and all owners scan in one order.

The overflow bound holds for keys that are independent of the hash function, as before for keys that are independent of the logged seed. After an overflow, the
log draws a replacement seed, under which all keys use the seeded hash again and nothing streams. Composite keys always do: partitioning them by one column
would need a bound on that column's repetitions. The order of the partitions is public, and their timing points to a hot key's bucket, as `docs/security.md` says.

An error now zeroes a relation only in the partitions that depend on the failed task. The output's error word is the OR over all partitions, so answers are unchanged.

A layout still waits for a whole scan if one of its relations needs an exchange. The nightly register is such a layout, because of its self-joins on
the parent: 10 million rows on 32 cores should take 5 to 8 s (estimate). Replacing a node-based hash table in the encoder and the assembler cut its CPU time at
100,000 rows from 2.9 s to 1.7 s (one run each).
