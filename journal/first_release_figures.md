# Figures before the cost-based planner

The 30 reports of `examples/nightly`, on the hardware and links of `docs/performance.md` unless a section says otherwise.

## Runs and rooflines

The roofline is the larger of the busiest link's bytes at line rate and the dependent rounds at 30 ms. Traffic is the total between organizations.

| Run | Commit | Time, s | Roofline, s | Ratio | Traffic, GB | Busiest link, GB | Rounds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Hybrid | `821faba` | 292.1 | 230 | 1.27 | 188 | 28.8 | 1,122 |
| Hybrid, equal banks, on the same machines | `821faba` | 292.7 | 238 | 1.23 | 191 | 29.7 | 1,111 |
| Hybrid, all nodes of `bank2` killed at 161 s and down for 8.2 s | `821faba` | 345.4 | 251 | 1.37 | 209 | 31.4 | 1,112 |
| Hybrid, one worker of `bank1` stopped for 450 of every 500 ms | `821faba` | 292.3 | 230 | 1.27 | 188 | 28.8 | 1,112 |
| Hybrid, one machine of `bank1` destroyed at 16 s, during the local stage | `821faba` | 296.5 | 230 | 1.29 | 188 | 28.8 | 1,101 |
| Hybrid, with another federation's `snapshot add` at the lowest priority from 130 s on | `075d591` | 339.6 | 230 | 1.48 | 186 | 28.8 | 1,392 |
| Hybrid, with a planner pass that was then removed | `a425752`, with another threshold | 346.1 | 235 | 1.47 | | 29.4 | |
| Strict | `821faba` | 514.8 | 400 | 1.29 | 324 | 50.0 | 1,866 |

| Hybrid, seconds | Links among the computing parties | Busy cores | Bound by |
| --- | --- | --- | --- |
| 0 to 30 | Idle, then 40% | `bank1` 81% to 98% | Compilation and `bank1`'s scan |
| 30 to 270 | About 95% between `bank2` and `bank3`, and 80% on the other four | `office` 30% to 47%; `bank1` under 15% from 45 s on | The links |
| 270 to 292 | 25%, falling to 2% | Under 15% | The last rounds of the longest reports |

| Strict, seconds | Links among the computing parties | Busy cores | Bound by |
| --- | --- | --- | --- |
| 0 to 40 | Idle, then 60% | `bank1` 88% | Compilation and `bank1`'s scan |
| 40 to 440 | 77% to 100%, mostly about 90% | `office` 32% to 67%, `bank1` under 20% | The links |
| 440 to 515 | 50%, falling to 3% | Under 30% | One task of 5.5 GB, then 246 rounds |

After the kill, the parties repeat the interrupted tasks, which take 66 s each in the largest stage, and send 20 GB more.
The destroyed machine was detected within 6 s, and its segments were copied from their other replicas during the batch.

### Joins of 50 million rows

The queries of `benchmarks/invoices/`, each as a batch of its own with no cached index, at `821faba` on the same machines.

| Policy | Query | Time, s | Roofline, s | Traffic, GB | Rounds |
| --- | --- | --- | --- | --- | --- |
| Hybrid | `join_sum` | 26.3 | 15.3 | 12.3 | 121 |
| Hybrid | `join_group_by` | 41.3 | 22.7 | 17.9 | 143 |
| Strict | `join_sum` | 79.2 | 53.5 | 41.5 | 646 |
| Strict | `join_group_by` | 101.9 | 76.9 | 58.0 | 661 |

### One report

Each is a batch of its own, with the local stage included.

| Policy | Report | Index | Commit | Time, s | Roofline, s |
| --- | --- | --- | --- | --- | --- |
| Strict | q12 | Cached by the whole batch | `821faba` | 34.1 | 17.1 |
| Strict | q12 | Cached by q18 | Before `3cb2c84` | 34.5 | |
| Strict | q18 | Sorted | The same | 68.1 | |
| Hybrid | q17, q18 | Rebuilt; a hybrid index is not cached | The same | 17.9, 29.9 | |

### `snapshot add`

| Commit | `bank1`, s | Other load on its machines |
| --- | --- | --- |
| `075d591` | 308 | Not recorded |
| Before `3cb2c84` | 278 | Not recorded |
| `3cb2c84` | 376 | A second `snapshot add` of the same size from 180 s on |
| `3cb2c84` | 548 | The first one for 200 s, then three more federations' nodes and snapshots for 240 s |

The 1.68 billion rows have not been timed without other load at `3cb2c84` or later. The other banks, with 144 million rows each, took 51 to 124 s. With equal banks, 400 million rows
took 69 s on `bank1`'s 80 cores with no other load, and 184 to 236 s at the other banks.

### Other conditions

Commit `b0024c6`, hybrid policy, 60 million rows with 2.4 million counterparties, 16 machines, one run each. Batches of 2.4 billion rows with 1 or 50 million
keys, or at 200 Mbit/s, have not been measured.

| Condition | Time |
| --- | --- |
| 200 Mbit/s and 0.1% packet loss among the computing parties, 3 reports | 84.3 s, against a roofline of 62.1 s |
| `bank2` killed for 5 s | 40 s beyond the downtime |
| Unshaped links among the computing parties, 23 reports | 99.4 s with 2 workers per party, 46.3 s with 4 |

## Against ORQ

Tercet as of `770ae6a` and ORQ's `c808b15` on one machine with 32 cores, strict policy, the queries of `benchmarks/invoices/`. Tercet's bytes include
padding, input sharing and TLS; ORQ's are those of its operators alone.

| Bytes per row and party | ORQ, 2^20 rows | Tercet, 2^20 rows | Tercet, 2^22 rows |
| --- | --- | --- | --- |
| `group_by` | 6,555 | 246 | 245 |
| `join_sum` | 7,782 | 283 | 282 |
| `join_group_by` | 10,420 | 380 | 392 |

| `group_by` at 2^20 rows, 12 cores each | ORQ | Tercet |
| --- | --- | --- |
| Unshaped | 40 s | 4.6 s |
| 30 ms each way, 1 Gbit/s | 111 s | 11.9 s |

The times are single runs on a machine with a load average of 13 to 20, so they are only indicative.

## 24 million rows on one machine

Commit `821faba` and the baseline, `c95de92`, ran alternately on 32 cores, with two workers per organization, three runs each and no warm-up run.

```sh
.env/bin/python benchmarks/nightly.py --rows 24000000 --seed 5151 --delay-ms 30 --bandwidth-mbit 1000 --policy hybrid  # or strict
```

| Policy | Commit | Batch, s | Rounds | Traffic | Busiest link | Largest process |
| --- | --- | --- | --- | --- | --- | --- |
| hybrid | `821faba` | 36.2, 37.2, 36.4 | 821 to 822 | 3.02 GB | 0.47 GB | 718 MiB |
| hybrid | baseline | 73.2, 68.4, 70.1 | 1,311 | 13.55 GB | 2.48 GB | 2,915 MiB |
| strict | `821faba` | 45.1, 45.5, 44.9 | 1,027 to 1,041 | 4.34 GB | 0.69 GB | 738 MiB |
| strict | baseline | 83.4, 81.4, 83.8 | 1,701 to 1,720 | 15.76 GB | 2.88 GB | 3,056 MiB |

The last three columns are the maximum of the three runs. The median batch time is 0.52 of the baseline's under the hybrid policy, and 0.54 under
the strict policy. It excludes adding the snapshots, which takes 10.8 to 12.4 s (baseline: 9.3 to 12.4 s).

At 30 ms each, the rounds account for about two thirds of the batch time. With one worker per organization, the largest process of commit `21aec14` had 1,397 MiB.

## The cost of a failure at 24 million rows

Commit `21aec14`, 24 million rows, hybrid policy, one run on each of six machines with 8 cores. All nodes of `bank2` stop for 5 s.

```sh
.env/bin/python benchmarks/recovery.py --repetitions 1
```

| Event | Time beyond the batch and the downtime |
| --- | --- |
| None: the batch takes 43.0 to 49.1 s, of which checkpoint I/O is at most 1.7% | |
| Killed at 50% | 4.5 to 5.7 s in five runs, 16.3 s in one |
| Killed at 90% | 9.8 to 10.8 s |
| Paused for 5 minutes (two runs) | none measurable |
