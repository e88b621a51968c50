# Cheap reports first, and rounds beside bytes

## Problem

Queries that share an operation shared a stage. In `examples/nightly` at 2.4 billion rows, one stage had 96 of 185 GB and fed 22 reports. A report
of 1 GB therefore ended with the batch, and every long chain of rounds started only after that stage, on idle links.

## Options for the plan

| Option | Result |
| --- | --- |
| A private copy of the shared operations for the queries with the most rounds (`fa74af5`) | It helps two reports, and costs 5% more bytes: 56.0 against 53.2 GB below |
| One stage per distinct set of consuming queries | Not built: it has no false dependency, but the number of stages has no useful bound |
| One group of stages per tier | Not built: a later tier would wait for the private rounds of each earlier one |
| **Per tier, one group for what later tiers read and one for the rest** | No further protocol bytes. At full scale 10,000 tasks instead of 2,900, and 17 GB of checkpoints per party instead of 11, before the last tiers were merged |

## On a cluster

17 virtual machines, of which four with 8 cores per computing party; 60 ms round trip and 1 Gbit/s among the parties, other links unshaped; hybrid policy;
60 million rows with 4 million counterparties, seed 77. The build had `-O1` outside `mpc/`, so compilation took 8 s, and the links were idle for the first 20 to 25 s.
One run each. All 30 answers were equal in all runs. 25 were compared with DuckDB's and equal; its run of q26 did not end in time, so the last five were not.

| Version | Batch, s | Busiest link, s | q08, q11, q13, s | Last seconds with links under 10% |
| --- | --- | --- | --- | --- |
| Before | 138.7 | 69.0 | 97 to 104 | 24 |
| New tickets, admission and link queues, one tier | 137.1 | 66.8 | 89 to 97 | 22 |
| **The same with tiers** | 118.1 | 66.9 | 52 to 53 | 13 |

At this size the chain of 1,100 rounds is as long as the traffic, so tiers shorten the batch. q27 still ends 11 s after the others, in two single-task sorts.

## In the simulator, at 2.4 billion rows

`benchmarks/schedule_benchmark.cc`, with inputs arriving between 8 and 45 s. "Cheap" is the mean end of the reports of 0.5 to 5 GB.

| Last tier starts after | `nightly`, s | Cheap, s | A night of 600 GB, s | Cheap, s |
| --- | --- | --- | --- | --- |
| One tier | 252 | 200 | 841 | 226 |
| 3% of the bytes | 260 | 143 | 842 | 104 |
| 10% | 266 | 86 | 851 | 54 |
| **25%** | 268 | 70 | | |
| No limit | 273 | 64 | 848 | 54 |

Early answers thus cost the hybrid `nightly` 6%, and the larger night 1%. We expected no cost. The cheap reports mostly use the office's two outgoing links,
up to three times the mean, and while they run, the links between the other two parties are half idle. Those are the busiest over the whole batch.

Attempts to recover that, on an earlier plan that took 288 s with unlimited tiers and 259 s with one:

| Change | Batch, s | Cheap, s |
| --- | --- | --- |
| None; later tickets count with 0.25 to 0.75 in admission | 289 | 55 |
| They count fully | 286 | 98: an even stage keeps out an uneven, earlier one |
| Balance the roles over the program instead of each stage | 293 to 300, although the busiest link fell from 247 to 223 s: the complementary stages do not run together | 55 to 71 |
| Interleave tickets by link queues, moving a task by up to the whole batch | 282 | 89 |
| The same, by up to ten times as much | 280 | 135 |

Interleaving is kept with a limit of 0.4 of the batch. By itself it gains 3.6 s, and delays the cheap reports by 3.3 s.

## Not done

- A task that is alone in its stage uses one thread. Its operations write into one message in a fixed order, so they cannot simply run in parallel.
- One operation is never divided. A circuit that sends 4 GB per task leaves 45 to 70 s of traffic unfinished in the simulator.
