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

## Commit `821faba`, under both policies

The method is the same, with seed 5151 and no warm-up run. Each policy ran on a new virtual machine, and each commit was built with `make build`.
All 30 answers of all 12 runs equalled DuckDB's byte for byte, and no node restarted.

```sh
.env/bin/python benchmarks/nightly.py --rows 24000000 --seed 5151 --delay-ms 30 --bandwidth-mbit 1000 --policy hybrid  # or strict
```

Times are in run order. Traffic, busiest link and largest process are the maximum of the three runs.

| Policy | Commit | Batch, s | Snapshots, s | Rounds | Traffic | Busiest link | Largest process |
| --- | --- | --- | --- | --- | --- | --- | --- |
| hybrid | `c95de92` | 73.2, 68.4, 70.1 | 10.5, 10.8, 10.8 | 1,311 | 13.55 GB | 2.48 GB | 2,915 MiB |
| hybrid | `821faba` | 36.2, 37.2, 36.4 | 11.9, 12.4, 11.8 | 821 to 822 | 3.02 GB | 0.47 GB | 718 MiB |
| strict | `c95de92` | 83.4, 81.4, 83.8 | 9.3, 10.1, 12.4 | 1,701 to 1,720 | 15.76 GB | 2.88 GB | 3,056 MiB |
| strict | `821faba` | 45.1, 45.5, 44.9 | 10.8, 11.4, 11.4 | 1,027 to 1,041 | 4.34 GB | 0.69 GB | 738 MiB |

The ratio of the median batch times is 0.52 under the hybrid policy and 0.54 under the strict policy. The host was contended during the second
hybrid run of `821faba`: its virtual CPUs waited 20.5 s in total, against at most 4.1 s in the other runs.

Snapshots, which the batch time excludes, took about 1 s longer than the baseline's: a median of 11.6 s against 10.7 s over six runs each,
with overlapping ranges. The cause was not investigated.
