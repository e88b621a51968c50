# Sorting across partitions

## Problem

A sort by a key that no owner can partition by, such as a value computed in secret, collected all rows in one task. At 12 million
rows that task needed 6 GB and one worker's cores, and both grew with the rows. Groups, joins and windows all start with that sort.

## Options

All figures in this table are estimates, in multiples of the bytes of one sort in one task.

| Option | Bytes | Verdict |
| --- | --- | --- |
| Sample sort with opened destinations | 1.3 to 1.4 | The opened counts depend on the data unless rows first move by a uniform shuffle whose cell sizes are secret too. Local shuffles around a fixed exchange are not uniform. Needs a new protocol and new opened values |
| Two local sorts around secret splitters, with padded cells | about 2 | Leaves padding inside the sorted order, which `lag` and `ROWS` frames cannot skip. Splitters from a sample of 250,000 are off by more than a partition at 50 million rows, so neighbors cannot repair it |
| Hash exchange after a local combine | about 2 | Serves groups only. A hash that is free on shares is linear, and has no tail bound |
| Columnsort, four sorts | about 3 | Exact and dense, and needs only local sorts and exchanges |
| Columnsort with a shuffle as its first step | about 1.5 | The margin is P sqrt(n) times a constant instead of P^2, so tasks need a million rows at 50 million. Fails with a small probability |

The choice is columnsort, with two changes that keep it exact for all inputs:

- **Margins instead of the last two sorts.** After two sorts each row is within P^2 rows of its position. Each task receives its range
  and both margins, sorts once, and drops the margins. Heavy duplicates need no tie-breaker bits, provided that neighbors list their
  common rows in the same order, rank by rank. Listing them partition by partition is wrong when many keys are equal.
- **A tolerance for the first two sorts.** They stop at runs of g rows, and the margin grows to (2P + 3g) P. The comparisons per row are
  2 log2(n / g) + log2(n) (1 + 6gP / n), which is least at g = n / 40P.

A group may span partitions. Its sums and copies stay local except for one carry per partition, which one task scans in log2(P) rounds.
The alternative, a compaction across partitions, would have cost a second routing of every column.

## Results

Cost model, GROUP BY a secret sum with a count (`limits.max_task_rows` raised for the first column):

| Shared rows | One task | Across partitions | Tasks |
| --- | --- | --- | --- |
| 11.8 million | 21.8 GB, 569 rounds | 37.7 GB, 840 rounds | 20 |
| 53 million | 108 GB, 516 rounds | 178 GB, 1,102 rounds | 94 |

The tolerance by itself took TPC-H's Q5 at scale factor 1 from 38.7 to 29.8 GB, and from 1,647 to 1,143 rounds.

Since the bytes grow by 70%, a sort stays in one task up to `limits.max_task_rows`. Above it, tasks get an eighth of that many rows,
or (8 N^2)^(1/3) of N rows if that is more: 560,000 rows up to N = 150 million, and 3.2 million at the default limit of 2 billion shared rows.

Top-k and the compaction of a result also collected up to 100,000 rows from each partition. They now shrink in steps.

## What still runs in one task

- `ORDER BY` with a `LIMIT` or `OFFSET` above an eighth of the rows, in a subquery.
- The build side of a nested loop, which is limited to 2^23 pairs per partition.
