# Exact sums of DOUBLEs

## Problem

A `DOUBLE` sum had to equal DuckDB's in some order of its rows (`rounding_sensitivity.md`). That left a choice between a wrong last bit (bug 64) and a plan of 8.5 TB
(bugs 389 and 518), and an analysis that guessed which sums could afford which. It also took three code paths: floating-point partial sums, fixed point on shares, and sorted
"reproducible" sums. None of them made the result independent of the split among owners.

## The definition

| Option for the terms | Verdict |
| --- | --- |
| DuckDB's rounded terms, summed exactly | Simplest, but a rounded product cannot be factored across a join, so bug 389 stays |
| `+`, `-`, `*` and division by a constant inside the call are exact; every cast rounds | Built first. `sum(amount * probability / 1e6)` has a cast around a `DECIMAL` product, and was not factored |
| Also every cast is exact | `sum((x - mean) * (x - mean))` of one row would be 1e-30 instead of 0, and `sum(x::DOUBLE)` would not be the sum of `x::DOUBLE` |
| Also the cast of a factor, a dividend or a product is exact | **Chosen** |
| Also `x / y` is `x` times a rounded reciprocal | Everything factors, but 49 / 49 is below 1. With a 128-bit reciprocal, `sum(3 / 3 - 1)` is still not 0 |
| Also `x / y` is exact | The common denominator has no bounded width on shares |
| Also arithmetic in subqueries is exact | `sum(loss)` would not be the sum of the values of `loss`, and the reference would need its own name resolution |

An average divides before its one rounding, so the average of equal values is that value.

## The tolerance of release 0.3.0

It caused four wrong answers, and [was removed](bugs/bug_625_large_quotient_sum.md).

A rounded quotient that reads both sides of a join cannot be factored. `sum(amount / probability)` in the table below costs 311 GB by the definition and 0.8 GB as
`amount * (1 / probability)`, and across a many-to-many join it is refused. Such reports were accepted before. So `relax_terms` and `hoist_denominators` skip roundings within the terms
if the input can have more than 16,384 rows and the result is only scaled or output. This is the one remaining use of the sensitivity analysis for sums. It now allows an optimization,
where it used to forbid several.

Removing the tolerance was measured by planning every night without both passes. No report of `examples/nightly` changes, and no other is newly refused, but the cost is too high, so it stays. Hybrid, in GB:

| Report | With the tolerance | Without |
| --- | --- | --- |
| `insurance` q21, approved sizes | 11 | 340 |
| `insurance` q25, approved sizes | 22 | 651 |
| The `insurance` night, approved sizes; table sizes | 617; 2,153 | 1,585; 2,745 |
| `payments` q11, table sizes | 9.4 | 31 |
| `commercial` q24 | 11.9 | 12.9 |

## Representation

One early pass turns every sum into sums of integers. All later rewrites, and the local stage's phases, then treat it as they treat a `DECIMAL`.

| Option at the owners | Verdict |
| --- | --- |
| Limbs of 86 bits in `HUGEINT`s | 25 sums for a column, and 49 for a product |
| DuckDB's `BIGNUM` | No product. Of about 14,000 rows, version 1.5.1 had 214 wrong results of `+` and 1,253 of a moving `sum`. 1,200 ns per row at 1,100 bits |
| A string with the odd factor and the shift, and GMP | **Chosen** |

The importer marks the exact operations with a flag. A wrapper function around the operands was the first plan, but decorrelation and the disclosure rules inline projections during the import,
and the row-level check would have had to see through it.

Infinities and NaNs are two more integer sums: the number of operands that are not finite, and the sum of the infinities' signs. Under multiplication the second follows the product rule, so it factors across a join too.
Boolean flags for "+inf or NaN" and "-inf or NaN" would double in size with each factor.

CPU time per row in DuckDB, for 4 million rows in 1,000 groups on one thread of a loaded machine, in one or two runs:

| Call | DuckDB's own | Exact |
| --- | --- | --- |
| `sum(x)` | 11 ns | 34 to 41 ns, and 43 for the counters, which `magnitudes` removes |
| `sum(x * y)`, with a string per value; with one aggregate that takes the factors | | 682 to 945 ns; 63 ns |
| A running `sum(x)` | 428 ns | 1,069 to 1,328 ns |

## Planned cost

GB and rounds on the manifests of `examples/nightly`, hybrid. `x` and `w` are columns retyped to `DOUBLE`.

| Query | `634b8faa` | Exact sums | With `magnitudes` of [0.01, 1e12] |
| --- | --- | --- | --- |
| `sum(amount / 1e6 * probability * loss)` across two joins | 4.9, 373 | 0.8, 189 | |
| The same under `round` | refused | 0.8, 287 | |
| Its `DECIMAL` form, divided last | 0.8, 171 | 0.8, 171 | |
| `sum(amount / probability)` | 1,533, 1,111 | 0.8, 197 | |
| The same under `round` | refused | 312, 318 | |
| An ordered sum of products over a many-to-many join | refused | 5.2, 158 | |
| `round(avg(ratio per counterparty), 4)` | 19.1, 2,194 | 16.9, 804 | |
| `sum(exp(ratio per counterparty))` | 40.2, 2,660 | 64.5, 3,001 | |
| `sum(x)` by sector, across a join | 6.9, 1,965 | 8.2, 114 | 0.8, 71 |
| The same with `CUBE` of two columns | 22.6, 5,131 | 78.5, 632 | 3.1, 174 |
| `sum(x * w)` by sector | 17.2, 2,235 | 31.6, 141 | 2.1, 80 |
| `HAVING sum(x) > 7` per counterparty | 13.4, 429 | 30.8, 100 | 1.9, 50 |
| The greatest `sum(x)` per counterparty | 14.1, 856 | 94.7, 2,793 | 7.0, 702 |

The last row is the price of a column without bounds: each key rounds an integer of 2,130 bits. A manifest could publish exponent ranges, but that would disclose them by default.

What each later change gained by itself, in GB:

| Change | Query | Before | After |
| --- | --- | --- | --- |
| A comparison with a constant tests the integer against the rounding boundary | `HAVING sum(x) > 7`; `HAVING avg(a / b) > 7` | 94.0; 21.8 | 30.8; 5.4 |
| `pow` has exponent bounds | The greatest discounted total per counterparty, 14.1 in `634b8faa` | 95 | 28.8 |
| A window's total counts as the other side of a join | `avg(amount / sum(amount) OVER (PARTITION BY key))`, 18.1 in `634b8faa` | 1,788 | 15.2 |
| The partition determines a window's total, so the early pass can hoist it | `payments` q11 | 35.5 | 13.7 |
| `signbit` cannot fail | `sum(amount * w)` by sector | 39.3 | 20.7 |

The third and fourth were regressions from deciding before the windows become joins. A model's independent review found the third.

Seven reports of `plan_costs.csv` fell by 24 to 69%, and none rose by more than 3%. The partial aggregate of `insurance` q25 lost a key that its other keys determine, so its stored size bound was carried over to the new statistic.

## Not built

- Grouping sets aggregate the input once per set, because a partial sum would be rounded. Sharing the integer sums would need the expansion to precede the importer's rewrite.
- The exact running sums would allow `RANGE` offsets for `DOUBLE`. The importer builds those frames, so the same obstacle applies.
- `(l.x - r.y) * w` is not factored if `w` can be infinite, because the sign of each difference then matters. `magnitudes` lifts that.
