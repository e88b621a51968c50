# Hot keys and slow workers in the local stage

## Problem

The first full-scale run left the links idle for 70 s. The largest bank's 1.68 billion rows take about 30 s on its 80 cores. The rest was one
task: the largest counterparty has 44 million rows, all in one bucket. A slow run was duplicated only after 10 s and three times the mean of all
tasks, and only once no other task was ready, so the first partitions could have waited for the whole scan.

## Options for a hot key

1. **Several segments per bucket, cut at `snapshot add`.** Not built. It spreads a hot key over any number of workers, but needs a new segment list
   format, does nothing for stored snapshots, and makes the exact count of distinct keys a further stage.
2. **Slices at query time** (chosen). The narrow aggregation of a shared scan is a partial aggregation already, so tasks can evaluate it on row
   ranges of a segment, and the bucket's task combines their rows. A hot key is limited to the cores of its two replicas, four at full scale. That
   is 50 million rows in about 12 s (estimate), which is shorter than the scan as a whole.

The same mechanism shortens the time to the first partition: the first buckets are cut in two, one slice per replica, so that the first wave of tasks
finishes a quarter or half as many buckets sooner. For that, segments are now placed in the order of their scan, with the first ones on disjoint
pairs of workers. In the old placement the first 20 of 256 buckets had their first replica on only 5 of 40 workers.

Not sliced: an aggregation that shares no scan, or that does not decompose (quantiles, `DISTINCT`). Its task starts first if its bucket is more than three
times the mean. Each slice checks the hash of the whole segment, about 0.4 s for the hottest one (estimate).

## Slow workers

- A run is compared with finished runs of its own kind, per row. One mean over scans of 5 s and assembly tasks of 0.3 s made ordinary scans look slow.
- A duplicate starts at the task's own position in the order, before later tasks.
- A worker whose run lost to its duplicate gets no task that another worker can run, for four times the time that it wasted. Otherwise it takes
  a new task whenever it loses one, and each costs the detection time again. The mark expires, so a wrong one costs little.

## Figures

**Simulated, not measured.** The real `LocalScheduler` ran the real full-scale task graph of the nightly batch against a simulated clock: 40
workers with 2 threads, Zipf keys, 0.7 µs per row plus 1 s per bucket, and 0.3 s per assembly task. A destroyed worker stops at 10 s and is noticed at 15 s.
Each fault was tried on three workers. Times are seconds from the first local task, and the percentages are of the counterparty partitions.

| Case | First partition | 25% | 50% | All tasks |
| --- | --- | --- | --- | --- |
| No slices | 4.9 | 9.9 | 14.0 | 37.9 |
| Slices | 3.0 | 10.3 | 14.3 | 26.0 |
| and one worker ten times slower | 3.0 | 10.3 to 10.4 | 14.5 to 15.0 | 26.3 to 29.1 |
| and one worker destroyed | 3.0 | 10.3 | 14.5 to 14.8 | 25.6 to 28.0 |
| Slices, other positions of the hot keys | 3.5 | 10.9 | 14.7 | 27.4 |
| A bank with a sixth of the rows | 2.7 | 3.4 | 6.4 | 10.6 |
| 144 million rows on 20 workers with 1 thread | 3.2 | 4.6 | 7.2 | 16.2 |

In every case partitions appear several times faster than the links consume them, so skew and faults should change the batch's time by
much less than they change the last column.
