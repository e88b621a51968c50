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
The example now extrapolates to 27 s, because it makes about five passes per table with up to 20 calls each. Its profile is flat: no function has more than about 3%.
Not built: a layout's key list repeats the joins of its values (about 4% of a monthly night), and a lookup of rates could follow the aggregation (about 8% of the example). Both are estimates.
