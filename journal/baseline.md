# The baseline

Commit **`c95de92`** is the first that ran the whole batch on real processes: 30 of 30 reports exact. Later versions are measured against it.

Method: 24 million rows, seed 4242, 70% of the rows at `bank1`, `hybrid.toml`, and
`tercet dev run --workers 2 --delay-ms 30 --bandwidth-mbit 1000` on an otherwise idle virtual machine with 32 AMD EPYC cores. The two
commits ran alternately, and every answer was compared with DuckDB's.

| Commit | Batch, s | Snapshots, s | Rounds | Traffic | Busiest link | Largest process |
| --- | --- | --- | --- | --- | --- | --- |
| `c95de92` | 72.1, 78.5, 70.5 | 10.1, 14.2, 10.5 | 1,311 | 13.5 GB | 2.48 GB | 2,887 MiB |
| `21aec14` | 42.9, 42.8, 42.3 | 11.5, 19.1, 12.1 | 885 | 5.9 GB | 1.01 GB | 862 MiB |

The host was contended during the first two rounds of runs; the third had almost no contention and gives the same ratio, 0.60.

The baseline met the limit of 3 minutes, but not that of 2 GiB per process: q20 sorted 5 million rows in one task. Its cost model gives about
1,460 GB for 2.4 billion rows. `blocks_and_key_index.md` and `full_scale_protocol_bytes.md` list the changes since, each with its own gain.
Snapshots did not get faster.

On 14 separate machines with 32 cores in all, two per organization, the package of `935f535` ran the same size (seed 77) in 57.9 s.
