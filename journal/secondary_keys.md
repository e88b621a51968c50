# Joins and aggregates by a second key

## Problem

A relation is laid out by one key, with at most one row per key and block. TPC-H's `lineitem` has three keys and many rows per key, so
nearly every join sorted all its rows, under either policy: the annotation saved 0.5% of the batch. The same happened to a grouped sum by
another column after a join.

## Options

| Option | Verdict |
| --- | --- |
| Send the permitted organization one key per row | Reveals how many rows have each key (I3) |
| Lay rows out by the join key, with duplicates | A frequent key overflows its partition, and a relation has only one layout |
| The owner routes rows straight to the partitions of the key's index | Both sides have small partitions, so a cell has about 6 rows at 60 million rows and needs 9 times its size in padding (estimate) |
| The owner groups its rows together with its own list of distinct keys | Chosen |

The owner's distinct keys are an ordinary part of a key index, so the hybrid and the oblivious index work unchanged and nothing new is disclosed.
An owner's grouping (`owner_groupings.md`) with two sources, the rows and that list, gives a sum in one direction and its transpose in the other. Rows
never move, so every later join finds its key where the owner knows it. The price is that the list is routed as well.

## Changes, each by itself

Cost model at scale factor 1 (the manifests of 0.01 times 100, in which `supplier` keeps its 256 rows), with the split of `benchmarks/tpch.py`.
All 22 answers were checked at 0.01 with partitions of 4,096 rows.

| Change | Queries | Hybrid, GB | Strict, GB |
| --- | --- | --- | --- |
| Before | all | 504 | 506 |
| Secondary keys | all | 398 | 411 |
| | Q8 | 57 to 11 | 57 to 15 |
| | Q21 | 88 to 21 | 89 to 25 |
| | Q7 | 49 to 159 | 49 to 163 |
| An aggregate by the key and other columns leaves its results in its input's rows | Q3 | 16 to 2.8 | |
| | Q7 | 138 to 38 | |
| Among keys of equal cost, an aggregate takes the one that a later join has | Q3 | | 14 to 6 |
| A secondary key may pass such an aggregate | Q18 | 18 to 4 | 20 to 7 |
| After, with the tolerance of `sort_across_partitions.md` | all | 220 | 240 |

Q7 first got three times worse. Its `orders` now stayed on their index, so an aggregate split them into eight blocks with all rows of the
index, and the next join sorted those 44 million rows.

The gain was expected to come from the annotation. Most of it comes from the owners' permutations, which need none. The annotation halves
Q3 and Q18, but saves only 8% of the batch, because the dearest queries are bound by something else:

- Q5, Q7 and Q9 group by a column that a join supplied, such as the supplier's nation, so they still sort every row. Q5 and Q7 would not need
  that aggregate if `orders` could be declared unique across its owners.
- Q17 compares DOUBLEs in every row.

## The invoices benchmark

`benchmarks/invoices/` has rows that no owner can pre-aggregate. Cost model at 50 million rows:

| Query | Hybrid | Strict |
| --- | --- | --- |
| `group_by` | 8.8 GB, 111 rounds | 53 GB, 413 rounds |
| `join_sum` | 14 GB, 113 rounds | 60 GB, 415 rounds |
| `join_group_by`, sorting all rows | 118 GB, 998 rounds | 170 GB, 1,300 rounds |
| `join_group_by`, with a secondary key | 21 GB, 135 rounds | 80 GB, 440 rounds |

Later changes to the protocols brought the three queries to 7.7, 12 and 18 GB (hybrid) and 39, 44 and 63 GB (strict), and the TPC-H batch to
183 and 200 GB. The next figures include those changes.

Measured bytes per row and party, strict, with 64-bit columns. Tercet's are those of all links, with padding, input sharing, TLS and a final
filter and sum. ORQ's (commit `c808b15`) are those of its operators alone.

| Query | ORQ, 2^20 rows | Tercet, 2^20 rows | Tercet, 2^22 rows |
| --- | --- | --- | --- |
| `group_by` | 6,555 | 246 | 245 |
| `join_sum` | 7,782 | 283 | 282 |
| `join_group_by` | 10,420 | 380 | 392 |

Times of `group_by` at 2^20 rows are single runs on a machine of 32 cores with a load of 13 to 20, so they are only indicative. Tercet's seven
organizations shared 12 cores. ORQ had 12 threads: two workers and two communication threads per party, all of which poll.

| Links | ORQ | Tercet |
| --- | --- | --- |
| Unshaped | 40 s | 4.6 s |
| 30 ms each way, 1 Gbit/s | 111 s | 11.9 s, of which 252 rounds take 7.6 s |
