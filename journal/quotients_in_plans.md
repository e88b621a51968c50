# Quotients in plans

## Problem

With a ratio at 1 kB (`doubles_on_arithmetic_shares.md`), reports that average one still planned 10 to 20 kB per row. A sum of DOUBLEs was a sort and then a scan with a
floating-point adder. Worse, a quotient under an aggregate stopped pre-aggregation, so that owners shared every row. 27 model-written phrasings on the schema of
`tests/workloads/credit` showed which forms were affected.

## Each change

Planned GB of one query at 2.4 billion rows, hybrid policy, default sizes. "Without" has the new arithmetic but not that change, where that was measured.

| Change | Query | `fa74af5` | Without | With |
| --- | --- | --- | --- | --- |
| Sum in fixed point | `avg(provision / debt)` per counterparty, by segment | 341 | | 18.5 |
| Exact moments in fixed point | `corr(provision / debt, debt)` | 2,330 | | 28.0 |
| Owners supply count, mean and covariance | `stddev(provision / drawn)` over all rows, by segment | 92,690 | | 30.4 |
| The divisor becomes a key of its side of a join | `avg(100 * drawn / income)` over all rows, by region | 45,312 | 2,440 | 18.0 |
| A denominator leaves its group's sum | Herfindahl index by segment | 462 | | 5.0 |
| Threshold through COALESCE and CASE | `coalesce(p / nullif(x, 0), 0) > 0.3` | 158 | 19.3 | 12.2 |
| Threshold through monotone steps | `round(p / x, 2) >= 0.25` | 177 | 26.4 | 11.1 |
| Threshold of an average | `HAVING avg(drawn) > 1000.5` | 115 | 18.4 | 2.0 |
| Threshold of a cast | `x > 1e6` | 31.5 | 6.1 | 1.4 |

With approved sizes, moving `avg(rate) - 1` from a join's 213 million rows to its input of 9 took that query from 380 to 85 GB. A histogram by `floor(log10(x))` went
from 35 to 7 GB, through thresholds and a smaller bound on its groups.

The five reports of `tests/workloads` that were chosen for their ratios, with default sizes. These figures include the concurrent changes to joins and aggregation.

| Report | `fa74af5` | Now |
| --- | --- | --- |
| payments q09, q10, q24 | 839, 1,447, 32,802 | 41, 91, 1,780 |
| insurance q08, q25 | 1,263, 21,006 | 27, 851 |

## Fixed point

A quotient of exact numbers has public exponent bounds, so all its values are integers of about 190 bits at a common scale. Their sum is exact, and is rounded once. Dropping
low bits to the 1e-9 that I9 allows would save about a tenth of the width (estimate), but a group of one row would then differ from DuckDB, visibly after `round`. Infinities and NaN
are two `bool_or` calls. The rewrite is a plan rewrite, so no aggregation method knows about it. It runs after the pass list, because the tests evaluate each pass's result in DuckDB, which has no such integers.

A variance uses the same integers at any width, and replaced a window for the group's minimum. An owner's sums of squares in floating point were rejected: their error
grows with the square of mean over deviation, and a constant group does not give 0.

## What changes in answers

Comparisons, extremes, quantiles and buckets keep every bit. `sum(x) / y` in place of `sum(x / y)` rounds differently, as a DOUBLE sum in another order does. `rounding_sensitivity.md`
covers the sums for which that matters. Hoisting a denominator out of a secret sum requires a row bound of 64 per
group, because in small groups DuckDB's own sum hardly depends on the order, and users would see exact values such as an index of 1.

## What failed

- The first version of the join rewrite worked for `sum` and left `avg` at 2,440 GB. `count(x / y)` tested the quotient for NULL, which made both operands keys. A DOUBLE quotient is NULL only if an operand is.
- A bound on the sign of DOUBLEs failed on DuckDB's `0 / 0`, which is a negative NaN.

## Not built

- `GROUP BY floor(max(x) / sum(x) * 10)` has 11 groups, but no bound shows that the ratio is at most 1. It still sorts by a 64-bit key.
- A denominator with few values could become a grouping column. Where a computing party knows it, its cleartext reciprocal already saves 40%.
- A private DOUBLE column has no exponent bounds, so its moments use rings of 4,300 bits. That is negligible for groups that the owners know. With one partial row per counterparty it is not: `stddev` by segment plans 235 GB
  (4,484 before), and per counterparty 469 GB in 7,200 rounds (1,429 GB in 5,600). Merging the owners' moments in floating point was estimated at a third of that.
