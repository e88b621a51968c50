# Cheaper statements at the owners

## Problem

On the example, `bank1` needed 2 µs of CPU time per row, and 45 s at full size. `local_profile --statements` showed three causes:

- A product that may overflow is evaluated under `TRY`, inside a lambda, once for its value and once for its error bit. The costliest statement had over a dozen of them.
- With `expression_rewriter` off, `date_part('quarter', d)` parses its first argument in every row.
- The owner column was a group and a join key, although it is constant. DuckDB groups once per dictionary entry only if there is a single group.

## Changes

CPU seconds on `bank1`'s 16.8 million rows, single runs on a loaded machine. The changes were built together, so each row gives a statement that one of them dominates.

| Change | Statement | Before | After |
| --- | --- | --- | --- |
| Run without `TRY` first, with common subexpressions evaluated once | The example's scan of `loans` by counterparty | 9.1 | 3.6 |
| `quarter(d)` for `date_part` | Its totals by quarter | 4.3 | 1.6 |
| No constant keys | A sum by bank and counterparty over 3.3 million rows, in DuckDB alone | 0.10 to 0.15 | 0.04 to 0.06 |
| All, with [row streams](local_exchange.md) | The whole example | 35.0 | 21.3 |
| | `systemic` | 16.8 | 13.4 |

The speculative form either has the exact form's rows or raises an error, so it needs no proof about the data. A statement that does fail runs twice.
DuckDB's own `common_subexpressions` stays off, because it moves arguments out of `TRY`.

## All changes together

`e8fdf5e` and `fc77cd1`, built with GCC at `-O2` and run alternately three times on an otherwise idle machine, on new data (seed 11). CPU seconds, and the MB that tasks wrote.
The planner changed between these commits too, so a part of each difference is its own.

| Night | Sizes | Before | After | MB before | MB after |
| --- | --- | --- | --- | --- | --- |
| The example | Default | 32.5, 35.2, 32.6 | 18.6, 18.3, 18.2 | 101 | 61 |
| | Approved | 28.7, 31.3, 27.1 | 18.0, 16.2, 16.8 | 102 | 62 |
| `systemic` | Default | 17.9, 17.3, 17.4 | 12.5, 12.5, 12.2 | 183 | 156 |
| | Approved | 16.0, 18.2, 16.5 | 12.5, 10.9, 10.8 | 183 | 148 |
| `credit` | Default | 26.5, 23.8, 24.9 | 17.9, 17.4, 16.9 | 272 | 165 |
| | Approved | 21.4, 24.4, 22.3 | 15.7, 15.8, 14.6 | 266 | 161 |
| `prudential` | Default | 29.6, 26.7, 28.7 | 21.4, 21.1, 19.5 | 435 | 315 |
| | Approved | 24.2, 25.5, 24.2 | 19.3, 18.4, 18.2 | 409 | 300 |
| `payments` | Default | 42.0, 42.8, 40.6 | 34.1, 31.6, 32.5 | 1,085 | 947 |
| | Approved | 27.8, 30.3, 27.6 | 25.2, 23.6, 23.2 | 423 | 280 |
| `insurance` | Default | 22.9, 22.6, 21.8 | 16.7, 15.4, 15.6 | 499 | 320 |
| | Approved | 15.6, 16.5, 15.1 | 12.3, 11.5, 11.5 | 430 | 238 |

## Pruning by report date: rejected

Most statements of the monthly nights read one or two dates, so ordering a segment by date looked like the largest gain. CPU milliseconds on 3.3 million `loan_balances` rows of 24 months, best of two:

| Statement | By key, as stored | By date, with zstd |
| --- | --- | --- |
| Two sums at one date | 26 | 3 |
| Two sums at two dates, with `IN` | 38 to 46 | 41 |
| A sum by bank and counterparty at one date | 64 | 24 |
| A sum by counterparty over all dates | 42 | 234 |
| Size, MB | 25 | 42 |

A row group of one date has each counterparty about once, so its dictionary no longer helps. Every night lists its unfiltered keys, and one such scan loses what five filtered ones gain.
Dictionary instead of delta encoding for integers was faster on filters and slower on sums.

## Roofline

Reading and hashing the 11 used columns of `loans` takes 127 ns per row, and a sum by a string key and two small columns 250 ns. For 1.68 billion rows on 80 cores, those are 2.7 s and 5.3 s.
The example now extrapolates to 23 s, because it makes about five passes per table with up to 20 calls each. Its profile is flat: no function has more than about 3%.
Not built: a layout's key list repeats the joins of its values (about 4% of a monthly night), and a lookup of rates could follow the aggregation (about 8% of the example). Both are estimates.
