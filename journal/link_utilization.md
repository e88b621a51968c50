# Keeping six links full

Setting, unless stated: 16 virtual machines (4 with 8 cores per computing party), 60 ms round trip, 1 Gbit/s per pair of organizations, hybrid
policy, 60 million rows with 2.4 million counterparties, the reports without single-task sorts, commit `b0024c6`. One run each, all answers exact.

## Runs stayed in step

Admission counted each run with its average bytes per round. A task of the largest stage sends most of its 138 MB in its first rounds, and
then spends 200 light rounds on selections. About 200 runs started together, shared the links equally, and so reached their light rounds
together. Single links alternated between 52% and 100%.

| Option | Result |
| --- | --- |
| Average bytes per round, tickets in the order of readiness | 163.9 s |
| **Unsent bytes, and tickets in the order of the critical path** | 153.4 s, with the four busiest links steady at 92%. The two changes were measured together |
| Pacing by a configured bandwidth | Not built: unsent bytes give the same pace without knowing the bandwidth |
| A send window with priority for old runs | Not built: it cannot keep the network's own queue short |

The limit on unsent bytes per round, for 22 reports whose busiest link needs 55.9 s:

| Limit, MiB | Busiest links in the large stage | Round, ms | Task, s | Batch, s |
| --- | --- | --- | --- | --- |
| 32 | 74% | 42 | 15.0 | 110.0 |
| 48 | 85% | 52 | 18.6 | 97.4 |
| 48, with CUBIC instead of BBR | | | | 99.3 |
| 100 | 96% | 92 | 33.0 | 90.8 |

We expected 48 MiB, twice the links' capacity, to suffice. It does not: each link is the sum of 16 pairs of workers, and is full only while
nearly all have a queue. The limit is now 96 MiB. Its price is slower rounds, and more work lost in a crash: killing `bank2` for 5 s in the
large stage made the batch 136.1 s, 40 s beyond the downtime, of which 30 s repeated the interrupted runs.

## The tail starts last, and a cut did not help

One stage holds the traffic of nearly all reports, so the longest chain of rounds after it runs on idle links. We built a planner pass
(`a425752`) that moved operations with short tails to a later stage, by Jackson's rule for one machine with delivery times. At 2.4 billion rows
(`full_scale_run.md`), one run each:

| Plan | Batch, s | q27's first large sort starts, s | Busiest link, GB |
| --- | --- | --- | --- |
| One stage | 339.6 | 199 | 28.8 |
| 37 of its 79 GB deferred (the pass with 128 MiB per round; its committed 44 MiB made no cut) | 346.1 | 155 | 29.4 |

The chain started 45 s earlier, but the cut separated traffic that loads different links. For 50 s only the two links between `bank2` and `bank3` were
full, and for the next 40 s only the office's two. The pass also kept up to 6.5 GiB of checkpoints on a worker, so it was removed. It would need a
scheduler that counts each link's load separately, and runs such stages together.

## Other conditions

| Condition | Result |
| --- | --- |
| 200 Mbit/s and 0.1% loss among the computing parties, 3 reports, MTU 60,000 | 84.3 s against 62.1 s at line rate; the busiest links were full for the first 40 s, and no run was abandoned |
| Unshaped links among the computing parties, 23 reports, 2 and 4 workers per party | 99.4 s and 46.3 s, of which 12 s are the local stage. More than twice as fast, so the machines' speed must have varied |

## Long queries get their own stage

The cut above moved too much. The chain needs only the 4 GB that q26 and q27 send before their first exchange. A batch whose traffic lasts at least
twice as long as its longest chain now plans the queries with over three quarters of the most rounds on a private copy of the shared operations.
That needs no checkpoint between the two stages, and a cached index stays shared. In the cost model the hybrid batch grows from 177.7 to 181.1 GB.
Spreading the two sorts by columnsort instead would add about 500 rounds to the same chain (estimate), so it was not built.

## Priority on the wire

Tiers replaced the private copy (`query_tiers.md`). With them, the order inside the network matters: a round took 92 ms for every run, whatever its ticket.
The send window that the first table dismisses was therefore built, and it does keep the network's queue short once it follows the measured delivery rate.

On the cluster of `query_tiers.md`, the busiest links ran at 90% to 96%, and tasks with few bytes took 39 to 59 ms per round beside that traffic. Only a
gain of 1.75 was tried. The window was measured together with the new tickets and admission, never alone; without tiers, the three changed the batch from 138.7 to 137.1 s.

## Too few runs at full scale

The first run with tiers at 2.4 billion rows took 294.5 s, 1.34 times its roofline, where the simulator gave 244 s. The links were idle for the first 30 s, which the
simulator takes as 8. Two more intervals differed:

| Seconds | Links | Suspected cause | Change |
| --- | --- | --- | --- |
| 50 to 80 | 27% to 76% | Tasks of 2 to 9 MB and under 20 rounds counted as load while they waited for their inputs | Admission assumes 25 rounds before the first one, not 10 |
| 210 to 290 | All at 78% | About 32 tasks of 343 MB reached the full load. A party's four workers have 24 queues over the six links, and 32 runs leave many of them empty | A run counts as at most 1/96 of the full load. |

The fluid model has one queue per link and no suppliers, so it shows neither effect. The causes are inferred from the timeline, and more runs in flight may raise the cost of a crash.
Starting large tasks earlier, by assuming 30 MB/s per task instead of 75, was rejected: in the simulator it gained 2 s on the strict `nightly`, and lost 7 s on another night.
