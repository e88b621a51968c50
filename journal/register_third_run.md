# The register's third run on real machines

## Questions

[Compressed bit sharing](compressed_bit_sharing.md) and [faster kernels](vector_kernels.md) were measured only in plans and on single tasks, and both earlier runs used one seed.

1. Are the new protocols' answers exact at full size, on a new seed, and how long does the night take?
2. Do the kernels raise the speed-up at 10 Gbit/s to 4?

The cluster is that of [the earlier runs](register_rerun.md), which is the smallest that has the design's cores.

## Results

`8ef39e71`, seed 3109, one run each, with 30 of 30 answers equal to DuckDB's (DOUBLEs within 1e-9). The index cache was empty, the page cache was not, and approval had compiled each query.

| Links among the parties | Time, s | Second run, s | GB | Busiest link, s | Busiest organization's cores, s |
| --- | --- | --- | --- | --- | --- |
| 1 Gbit/s | 712 | 800 | 565 | 643 | 228 |
| 10 Gbit/s | 302 | 275 | 587 | 65 | 150 |

- At 1 Gbit/s, all six links now finish together. The busiest one is from `bank2` to the office.
- **Wrong guess:** that the office's cores bound the run at 10 Gbit/s. Their time fell from 180 to 150 s, and the night took 27 s longer. The machines and the seed differed.
- Both runs together logged 732 `run_abandoned` and 120 `run_failed` events, against 165 and 15 before, and the second sent 22 GB more than the first. Their causes were not read.
