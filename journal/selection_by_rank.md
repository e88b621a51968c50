# Quantiles and top-k without sorting all rows

## Problem

At 2.4 billion rows the cost model put seven reports (q16 to q19, q26, q27, q29) at 115 GB as one hybrid batch. Four sorts were
53 GB of that. q27 sorted 11 million rows in one task to read 36 of them, and q26 sorted every partition by a 263-bit key to keep 120 rows.

All figures are the cost model's, for the manifests of 2.4 million rows times 1,000, unless they are marked as estimates.

## Options for quantiles

| Option | Bytes per row | Verdict |
| --- | --- | --- |
| One sort | 2,500, with the picking of rows | The baseline |
| Sort each partition, then select among the sorted lists | over 800 (estimate) | Deterministic, but the local sorts are most of the cost |
| Decide the answer bit by bit from counts | 2,700 (estimate) | Needs 91 exchanges |
| Thresholds from a sample, then sort the rows between them | about 700 | Chosen |
| The same in two levels | about 600 (estimate) | 450 more rounds |

## Design

1. **Sample** one row of every 4 to 256. Secret random bits select it through a sum of products, which sends one word per sampled row.
   A shuffle would cost 2 words for every row. Fixed positions would be free, but rows are ordered by key, and values may follow the key.
2. **Sort the sample** and read each group's keys at the brackets' ranks. For the first k rows that is rank k + 1.
3. **Locate each row** by a binary search among its group's thresholds: per step, one lookup and one comparison.
4. **Compact** the rows in the brackets to a public capacity. For quantiles, each gap between brackets becomes one row whose weight is its
   row count, so a running sum gives exact positions.

**Margins.** Group sizes are secret, and the usual margin grows with the square root of the group's sample size m. A tangent a m + b
bounds it, needs no circuit, and sums to the public a s + b G for s sampled rows in G groups. For the quantile q, the bracket misses if
(q - a) Y - (1 - q + a) X > b, where X and Y count the sampled rows before and after it. The intervals are sampled independently, so
Bernstein's inequality gives probability e^-L for b = L ((q (1 - q) + a^2) / 2a + 1/3). `rank_brackets_test` sums the tail for Poisson counts.

**Capacity.** The brackets hold K sampled rows, a public bound. Chernoff's bound gives the rows that it takes to sample so many. Given
the sample, the other rows are still spread by the hash, so the bound on a hash partition applies. This step treats the gaps between
sampled rows as independent, and was not proven for stratified samples; a failure costs a resubmission, not a wrong answer.

**No wrong answers.** Positions are exact whatever the thresholds are. If a gap row covers a position near a quantile, or a partition
exceeds the capacity, the query gets the error that asks for a resubmission. A test removes the randomness to provoke that.

**Ties.** The first idea was to break ties by row position. It fails when most values are equal: the top percent are then the last
rows of the fullest partitions, which overflow. Counting the rows that equal each threshold costs a fourth search step and 13 indicators.
Random bits after the key cost 20% more per comparison. Top-k needs a deterministic answer, so it applies only to unique keys.

## Each change by itself

| Change | Report | Before, GB | After, GB | Rounds |
| --- | --- | --- | --- | --- |
| Thresholds for quantiles | q27 | 32.2 | 12.7 | 572 to 911 |
| Thresholds for the first rows of each group | q26 | 35.0 | 13.1 | 1,064 to 1,064 |
| `HAVING COUNT(*) >= c` leaves at most 1/c of the rows; compact before `ORDER BY ... LIMIT` | q16 | 11.0 | 6.1 | 471 to 469 |
| | q19 | 21.3 | 9.5 | 463 to 306 |
| Compare each row with its group's total instead of computing `MAX` | q29 | 9.4 | 6.8 | 1,175 to 720 |
| Apply the product of three permutations to the 165-bit ID | q19, hybrid | 9.5 | 9.3 | unchanged |
| | q19, strict | 36.1 | 34.8 | unchanged |

The first two rows include a change of partition sizes that landed between the measurements, worth about 2%. q27 now sorts 700,000 and 1.1 million
rows; above `limits.max_task_rows` these sorts span several tasks. Measured in one process with 600,000 counterparties, q26 and q27
sent 1.40 GB against 1.44 GB declared, and were exact.

With the changes to joins and to cleartext values of the same period, the seven reports together take 46.8 GB in 1,207 rounds. Under the strict
policy they take 92.9 GB in 1,536 rounds, of which the index's sort is 32.8 GB. Indicators of groups are 9 GB of either.

## Not built

- **Thresholds for a plain `ORDER BY ... LIMIT`.** The sort with a limit already takes under two comparisons per row. Thresholds would save about
  180 bytes per row (estimate), 1.2 GB for q16 and q19, and add 350 rounds.
- **Delaying `ROUND` until after the selection.** Rows that round to the threshold must still be ordered by ID, so the threshold needs both
  ends of its rounding interval. After the compaction it would save 1.7 GB (estimate).
- **Row position as the tie-breaker.** An oblivious index orders rows by fingerprint, so this would serve the hybrid policy only.
- **Fetching the winners' IDs by one-hot products.** It beats a permutation only below about 80 rows per partition (estimate).
- **A tighter bound for q29.** At most 1,000 rows hold 0.1% of a total each, but only if no amount is negative, which the schema does not declare.
