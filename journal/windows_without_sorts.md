# Windows without sorts, and values of dates

## Problem

Every secret window sorted all rows by its partitions and order, at 3 to 7 kB per row, and returned one block without an index. The join or aggregate
above it then sorted again. `explain` on three independently written nights showed five causes behind these sorts.

## Changes

Planned GB of a report alone, at 2.4 billion rows with manifests extrapolated from 24 million. `c`, `p`, `i` and `u` are reports of `credit`, `payments`, `insurance` and `prudential` in
`tests/workloads`. The first five rows were measured together, and beside the cheaper ratios, so the reports that they list have few or no ratios per row.

| Change | Example | Before | After |
| --- | --- | --- | --- |
| `NTILE` has a range, so grouping by it leaves ten rows; only the rows near the tiles' ends are sorted; `MIN` and `MAX` combine 2.6 times per row instead of 15 | c28 | 124 | 15.5 |
| `year`, `date_trunc` and `strftime` of a bounded date have a domain, and become pivots; `year(d) = 2025` bounds `d` | i24, which also has a ratio | 721,653 | 336 |
| Owners keep their own first rows below `rank <= k`; a window by an indexed key stays on the index; a window without ties no longer blocks rewrites | i20, likewise | 391,921 | 458 |
| Selection also runs on rows that no hash has spread: they are compacted, dealt round-robin and compacted again | c06, with compaction to row bounds | 217 | 65 |
| The quantile of a nullable expression sorted, because the filter on the expression did not reach its bounds | c12, with a ratio | 353 | 18.5 |
| `rank() <= 5` with ties: rows below a sampled threshold are few, and all rows equal to it have one rank. Alone | five largest borrowers per sector | 32.1 | 6.0 |
| An ID that only breaks ties between interchangeable rows leaves the sort key. Alone | Gini coefficient; cumulative share | 70.1; 93.8 | 34.3; 38.9 |
| `cume_dist() > 0.99` becomes a comparison with the keys of one row. Alone | u28; share of the top 1% | 42.3; 47.9 | 15.3; 9.7 |

## Time series per key

A report on streaks of late months numbers each customer's rows twice and groups by the difference. Over 24 monthly blocks of 16 million keys it planned 490 GB: 24 blocks
are too many to order by comparing neighbors, so both the second window and the grouping sorted. Formulas across the blocks had been rejected earlier, as a second
implementation of every function and frame. That was wrong: the evaluator needs only six primitives, so `WindowFrames` became their interface.

| Operator | Before, GB | After, GB | Method |
| --- | --- | --- | --- |
| `row_number()` per key | 32 | 0.4 | a local sum of the earlier blocks' validity |
| `row_number()` per key and secret flag | 201 | 5.1 | the same, once per value of the flag |
| `GROUP BY` key and a secret number | 192 | 17.6 | an equality test per pair of blocks |
| `lag` of a sum, with three comparisons (another report) | 76 | 65 | one product per row; the comparisons dominate |

## Options that lost

- **Ranking neighbors in the index's own order.** Padding rows form one long run there, in which five comparisons per row do not yield a permutation, and a placement must be one for all data.
  Moving the valid rows first bounds every run by the number of blocks.
- **A second search among exact thresholds** for `NTILE`, instead of returning the selected rows' tiles through the inverse permutations: four more comparisons per row (estimate).

## Wrong guesses

- The method for small ranks never ran at first. A row limit equal to the row bound counted as a limit, and the binder repeats a call that `QUALIFY` names by its alias.
- At 70,000 rows the cost model prefers the sort to every selection, because of its rounds. The tests force the method.

## What still sorts

`dense_rank() <= k` with ties, running totals over all rows, `NTILE(100)` as a group, and partitions that have neither an index nor a domain.
A median over all loans compares every loan with the thresholds: about 300 bytes per row, or 490 GB.
