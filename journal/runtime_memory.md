# A worker's resident memory

## Problem

The first run of the nightly batch at 24 million rows, with a budget of 1,536 MiB per worker, reached 2,949 MiB.
The limit is 2 GiB.

## Causes

Peak resident memory of each computing party's two workers, hybrid policy, one run each. The second row's links
were not shaped.

| Version | Larger worker, MiB | Smaller worker, MiB |
| --- | --- | --- |
| glibc's defaults | 2,737 to 2,949 | 1,578 to 1,743 |
| Blocks of 1 MiB or more mapped separately, and two arenas | 1,895 to 1,902 | 757 to 880 |

So about 1 GiB was freed memory. glibc raises its mapping threshold to 32 MiB as large blocks are freed, and keeps
one arena per thread. A task moves between threads at every round, so each arena grew towards the task's peak.
System time was the same in both runs (26 to 27 s for the larger worker).

The remaining 1.9 GiB was one task of one partition, and agreed with its estimate. The runtime cannot split a task;
smaller plans for three reports removed it.

## Choice

A worker maps blocks of 2 MiB or more separately, and calls `malloc_trim` once per second. It keeps the default
number of arenas, since two would serialize 16 threads (not measured). Another allocator was not tried: it would be
a further dependency, and these settings sufficed.

The first version also counted a task's inputs twice, once in the stage's estimate and once in the runtime.

## Tasks beyond the budget

An idle worker took any task: one of 2.9 GB ran under a budget of 512 MiB.

| Option | Consequence |
| --- | --- |
| A limit in the federation file | It repeats the workers' configuration, and the two can disagree |
| Spilling a task's values | A sort touches all its rows in every round |
| **Ask the parties at submission, and log the divisors** | One more round trip for large plans only, and every node still compiles the same plan |

Two window queries over 1.4 million rows, which need one sort of all rows, ran with one worker per party and a budget of 512 MiB. They were divided into 155 and
547 tasks, and the largest worker reached 332 and 422 MiB. Their answers were not compared. With one thread per worker on an overloaded machine, they took 132 and 498 s.

## Memory exhaustion as a fault

Of the first four `--low-memory` schedules, one failed a whole batch: DuckDB's allocation failure inside a worker's compiler counted as an internal error.
After that fix, the same seed and eleven more passed. Some workers abort, because a `std::bad_alloc` escapes a thread; a restart recovers them.
