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

## Links at a quarter: whole files were copied

`systemic` took 1.84 times its roofline, and its status named the owners' local stages. That was the wrong lead: they had ended at 53 s. The setting from here on:
2.4 billion rows on 67 machines. The computing parties and `bank1` are as in `docs/performance.md`, without the parties' small machines. The other three banks have 10 cores each
instead of 20. Only the links among the computing parties are capped. One run each; all answers of the completed runs were exact.

The tasks' logs showed runs of one round that waited 17 s for their inputs. A worker of the office had sent 8.5 GB to its three neighbors and about 1 GB to the other parties.
A partition's file holds the columns of all stages, 9 to 37 MB, and each of a dozen stages copied all of it.

| Version | `systemic`, s | Busiest link, s | Example, s | Busiest link, s |
| --- | --- | --- | --- | --- |
| `4721777` | 343 | 169 | | |
| Tasks read only their sections, and prefer the worker that has them; arrays in scheduling passes; less trimming of the heap | 260 | 160 | | |
| Also the searched order (`task_order.md`) | | | 268 | 184 |
| Also CUBIC | 243 | 160 | | |
| Also shorter queues, streaming across exchanges, and the owners' faster exchanges | 233, with a cached plan | 160 | 244 | 185 |

The changes of one row were not measured apart. The first run planned 5% more bytes than the later ones from the same compiler; we did not find out why.

## Rounds beside traffic

A task of 285 rounds computed for 0.5 s and took 24 s. With BBR, each of a link's 64 connections was paced at its own past rate of 15 to 80 Mbit/s, so one fragment
took 25 to 130 ms whatever its ticket. On an idle link BBR and CUBIC were equal: 46 ms for a round of 1 MB, and 100 ms for 4 MB. CUBIC is now the default. It was not measured on lossy links, or with an MTU of 1,500.

| Milliseconds per round in the example | BBR, window gain 1.75, admission 4.5 | CUBIC, 1.4, 3.2 |
| --- | --- | --- |
| 404 tasks of 12 MB and 292 rounds | 69 | 57 |
| One task of 259 MB and 285 rounds | 85 | 63 |
| One task of 673 MB and 285 rounds | 145 | 114 |
| Busiest link in the middle of the batch | 89% to 98% | 94% to 97% |

## The first minute

In the example, nothing started before 55 s. The small banks' loans and trades had 32 and 16 buckets, so their key list needed an exchange, and each receiving task waited for all senders.
Both bucket counts divide by the same hash, so a task now waits only for those with a congruent index. With the first eighth of the partitions before the totals, the index started at 14 s.
The price is later totals: 39 s instead of 24 s.

## What remains

- The example loses about 30 s before the links are full, 10 s to links at 95%, and 18 s in its tail.
- `systemic` is bound by one chain, not by its links. Its key list needs the largest bank's whole local stage, 30 s. Four tasks that are alone in their stages then take 97 s for 3 GB:
  such a task sends 15 to 45 MB/s, and computes for up to a third of its time. A lower `max_task_rows` did not help in the simulator: 227 s and 233 s against 224 s, with 7% more bytes.
- Priority holds within one worker's queue only. A stage with earlier tickets that runs beside bulk traffic took up to twice its traffic's time.
