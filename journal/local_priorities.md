# Totals first, and less repeated work at the owners

## Problem

On unseen nights, reports that only sum owners' totals took 72 to 164 s. `local_profile` showed why, for the largest owner's 16.8 million rows of a night of 24 million:

- All layouts shared the same tasks, so totals were ready after 57 to 99% of the owner's CPU time.
- Each column of a shared table was its own relation, and repeated that table's joins, windows and exchanges.
- `avg`, `DISTINCT`, variances and quantiles were not pre-aggregated. Grouped by the owner column, they sent the owner's whole table to one task.

## Measurements

CPU seconds, one run each on a loaded machine, with Tercet's own code at `-O1`. Runs of one binary differ by up to 30%.

| Night | All tasks, before | After | Totals ready, before | Totals from a scan, after | Other totals, after |
| --- | --- | --- | --- | --- | --- |
| `credit` | 36.2 | 23.9 | 36.0 | 2.7 | 6.0 to 7.8 |
| `payments` | 55.7 | 43.0 | 51.3 | 2.6 to 4.6 | 7.4 |
| `insurance` | 48.2 | 40.5 | 27.5 to 30.0 | 2.5 | 4.9 |

At 100 times the rows on 80 cores, a CPU second here is 1.25 s: totals after 3 to 10 s instead of 34 to 64 s. That is an extrapolation without scheduling and network time.

Each change alone, on `credit`, in five processes that ran at the same time:

| Variant | CPU seconds |
| --- | --- |
| All changes | 18.8 |
| Without merging a table's columns into one relation | 31.7 |
| Without a separate scan for aggregations under a selective equality | 21.9 |
| Without decomposing `avg` and `DISTINCT` | 20.8 |
| Without priorities | 16.8 |

Early totals therefore cost about 12% of the local work, for a second and third task per bucket. An owner with fewer than 4 million rows does not separate them.

## Roofline

DuckDB sums one column by a small group at 19 ns per row, and by a string key at about 170 ns. One pass over 1.68 billion rows on 80 cores thus takes 0.4 s and 3.6 s. A night makes about
ten passes of each kind over parts of its rows, so about 20 s is the limit with this engine (estimate), against 30 to 54 s extrapolated. In `payments` and `insurance` the largest remaining
statements list or number one row per input row, for plans that share that many.

## Choices

Columns merge only if the same error words report them, so an overflow in one still fails no other query. Merging by plan structure across queries was not built: it needs
the fallback of a shared scan, across exchanges.

Variances combine per-task counts, means and variances around the mean of the largest part. Sums of squares would cancel. A quantile of large groups becomes a count per distinct value and a running
sum, because DuckDB's quantile ignores its memory limit. Values that are nearly all distinct are still sorted by one task per group.
