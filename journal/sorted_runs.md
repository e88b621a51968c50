# Quantiles of all owners' rows

## Problem

The median and the 99th percentile of 1.6 billion loans by product planned 490 GB: every row was compared with thresholds, at 300 bytes each. Owners can sort in cleartext.

## The least traffic

An owner must not learn a pivot, because that tells it about the others' values. It therefore sends its shares once, without feedback. Any of its rows can be the answer, so it shares them all: 2 words per row, or 19 GB,
mostly on links that the computing parties do not use. What remains is to read few of these rows, at positions that stay secret.

## Options

Estimates, except for the first and the last row. There are r = 2,160 runs and 14 ranks.

| Option | GB besides the inputs | Verdict |
| --- | --- | --- |
| Compare every row with thresholds | 450 | Kept for rows that no owner can sort |
| One sorted list per owner | under 1 | A billion rows in one local task. Hash partitions are sorted anyway |
| Bisect the value range, with one search per run and step | about 20 | 30 stages, each of which reads all rows again |
| Every s-th row of each run, with the worst-case margin r | about 40 | The margin is 10 times the probable one |
| A sample at secret offsets | 5 more than below | Selecting a row costs 3 words per row of its tile, or 3 bits per input row |
| A sample at public, seeded offsets; a search; a selection per rank | 8.6 | Chosen |

## Design

- Each run rounds its count of sampled rows independently, so Hoeffding's inequality gives a margin of sqrt(19 r) sampled rows. Few, long runs keep it small: a partition has `limits.max_task_rows` rows.
- Groups are the leading columns of the key. A search for each group's ends turns a quantile into a rank among all rows, and nothing later knows about groups.
- Only a lower bound is needed. The rows between it and the rank are a prefix of what follows it in each run, and the hash spreads them. Equal keys need no random tie-breaker, which would have destroyed the runs' order.
- The rank among the candidates is secret, and a sort may prune only on public ranks (I4). A secret number of copies of the lower bound makes it public. They also supply the answer when it equals the bound. The selection costs 95 bytes
  per candidate, where a sort costs 600.
- The result is verified by a second probe per rank and a comparison with each run's last candidate. The partitions may come from the unseeded clustering hash, so a miss must be an error and not merely improbable.

## Result

27.7 GB in 828 rounds, from 490 GB in 2,148. The sort of the sample, 1.8 GB, runs in one task. The method needs the groups at the owners: a median by a register's attribute still compares every row, at about 190 bytes.

## Other selections

| Change | Report, alone | Before, GB | After, GB |
| --- | --- | --- | --- |
| Groups that are constant per block need no flags, no lookup in the first step, and one count per block | two quantiles of customers' totals per month | 269 | 160 |
| `dense_rank() <= k`: the first k distinct sampled keys are thresholds, and stand for the rows that equal them | three largest totals per sector | 29.7 | 6.1 |

Not built: a blind search in the trie of the thresholds needs one lookup and one comparison per row instead of one per step. The trie's shape is secret, which takes back half of the gain, leaving 15 to 20% of a report (estimate).
