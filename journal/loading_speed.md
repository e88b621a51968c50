# Loading without DuckDB's writer

## Problem

The largest bank took 273, 396 and 458 s on three schemas: 13 to 22 µs of core time per row on the cluster, and 4.6 µs on the development machine.
`segment_clustering.md` had found that half of it was `COPY ... PARTITION_BY` into 256 small Parquet files. Every segment also crossed the network twice, after the last merge had finished.

## Roofline

A machine has 42 million rows, 2 cores and about 100 MB/s. A `loans` row sends 29 bytes to its bucket, 22 to the second replica and up to 10 as fingerprints: 26 s of network.
The tasks need 1.15 µs per row, or 24 s on two cores of the development machine. On the cluster the network uses the same cores, so the two add up: about 50 s.

## Options

| Option | Result |
| --- | --- |
| Arrow IPC between tasks, and DuckDB to sort and write | Not built. DuckDB's sort and write alone were measured at 1.5 µs per row, and ADBC would first copy the rows into a table. Uncompressed rows have about 160 bytes (estimate) |
| DuckDB reads and checks; our code partitions, bit-packs, groups and writes Parquet | Chosen. Every value is a 64-bit integer or a code of a string pool, so one code path serves all types. The writer has about 300 lines |
| `unique` by 128-bit hashes | Not built: 16 bytes, against 4 for a packed integer and 8 for a 64-bit hash |
| `unique` by 64-bit fingerprints, and a second job that reads the values of repeated ones | Chosen. A billion hashed keys need that job in 3% of valid loads (arithmetic), and an error needs it anyway to quote the value |

`snapshot_benchmark`, one run each on a machine with a load average of 40. Its merge task has the keys of all buckets, so it sends more fingerprints than a real one.

| Table | Split, ns per row | Merge | Key | Stream, bytes per row | Fingerprints | Segment |
| --- | --- | --- | --- | --- | --- | --- |
| `loans` | 707 | 413 | 22 | 28.5 | 10.1 | 22.3 |
| `transfers` | 675 | 829 | 63 | 29.5 | 19.4 | 21.3 |
| `card_payments` | 618 | 316 | 52 | 20.5 | 9.8 | 18.3 |
| `premiums` | 365 | 248 | 18 | 12.7 | 9.7 | 13.4 |
| `claims` | 694 | 476 | 38 | 23.8 | 6.9 | 22.6 |

The earlier tasks took 3.0 µs to split and 2.0 µs to merge a `loans` row. So the streams gain about 2.3 µs, and the writer with the fingerprints about 1.6 µs.

The whole command on 6.3 million `loans` rows with a new seed and one worker, alternating, under heavy load. The manifests were equal.

| | Worker's CPU seconds | Peak MiB | Stored MB | A grouped scan of ten columns, CPU seconds |
| --- | --- | --- | --- | --- |
| `fa74af5` | 31.3, 26.4, 25.7 | 442 | 174 | 3.02, 2.28, 1.99 |
| New | 13.5, 12.0, 9.9 | 337 | 138 | 2.75, 2.08, 1.91 |

DuckDB reads the delta-packed amounts 2.4 times as fast as before, and the dates 1.6 times as slowly.

## The tail

These four went in together, and were not timed separately: a merge runs on one of its segment's two workers; a segment is replicated as soon as it is written; a task copies eight
inputs at once; and several tasks write a hot key's bucket. `docs/snapshots.md` has the results at full scale.

The first such run took 88 s, and most machines were idle for 5 to 15 s in its middle. Jobs had a fixed priority, so a slow worker merged one table while its files of the other were still unsplit.
Starting all split tasks first gave 78 s (one run each). Afterwards the count and a sum over `loans`, after seven changes and a compaction, equalled DuckDB's on the source files.
The old version was not run again at this size.

## What failed or remains

- Prefetching the string pool's entries, 64 strings at a time: no gain above the noise in three alternating runs (split 763, 791, 981 ns without; 747, 1,063, 669 ns with). Not kept.
- The kernel and the tunnel take half of the cores while tasks merge. Page faults on new buffers and files are over a tenth of all samples; huge pages are untried.
- Fast machines wait 5 to 10 s for the slowest one's split tasks, which cannot move.
