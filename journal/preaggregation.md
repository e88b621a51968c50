# Pre-aggregation

**Problem.** Only per-key partial aggregates may cross an organization's boundary: 15 million rows, not 2.4 billion. Conclave
splits an aggregate only directly above a union. The nightly reports have joins, outer joins, `CASE` over both sides and
`COUNT(DISTINCT)` between the two.

## Design

One rule per shape (aggregate over join, over left join, over union, ...) was rejected on paper, because the shapes nest. Instead
one recursion takes a *demand*, a list of keys and decomposable measures, and returns a smaller relation with an expression for
each. A join splits the demand between its sides; a local subplan answers it with a `GROUP BY`. Whatever cannot be factored becomes a
key, so a missed rule costs rows and never correctness. The same recursion reduces the right side of semi joins.

Partial aggregates group by the owner column where there is one, although a per-owner flag would do: `GROUP BY bank_id,
counterparty_id` written by the user then has the same fingerprint, and the two share one input.

## What each later step gained

Bytes from the cost model, for one query alone under the hybrid policy, with the manifests of 2.4 million rows scaled by 1,000.

| Query | Change | Before | After |
| --- | --- | --- | --- |
| q20 | Aggregate the secret input of a union before the union | 312 GB | 61 GB |
| q15 | Sum by the join key before the aggregate by country | 151 GB | 38 GB |

In q20 the union of all pairs and the local same-owner term hid the fact that the groups were constant per block, so 500 million
rows went through a sort. In q15 the sort by country saw one row per (bank, counterparty, currency).

The lowering then learned to merge aligned blocks before a sort, and the second rewrite became a loss for q15 (28.7 against 26.3 GB).
It still wins where the groups are many (by parent: 27.9 against 36.2 GB), and where a key has many rows (by country with six rows per key: 2.8 against 5.6 GB), and now applies only there. Moving q26's join with the sector
totals above its window gave 37.8 against 43.1 GB.

## Equivalent phrasings

Ten reports were written in 42 phrasings, and five of those cost more than twice the cheapest.

| Phrasing | Before | Fix |
| --- | --- | --- |
| `SUM(x) OVER (PARTITION BY key)` on rows, under an aggregate | Refused at 4.2 TB | Join with an aggregate before pre-aggregation, not after it |
| `SELECT DISTINCT country, SUM(x) OVER (...)` | More rows than a task can hold | The same |
| `MAX(x) OVER ()` instead of a scalar subquery | 66 GB against 0.15 MB | The same |
| `register LEFT JOIN loans` | 12.6 against 6.0 GB | Sum the right side across owners first |
| `ROW_NUMBER() <= 5` instead of `LIMIT 5` | 39 against 17 GB | A limit below the window |

When values that one party knows became cheaper, the plain phrasing of lending by sector fell, and two others then exceeded twice its
bytes in the test. The table has modeled bytes at 2.4 billion rows under the hybrid policy, where the plain phrasing costs 2.29 GB.

| Phrasing | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| The exchange rate as a scalar subquery | Its guard against several rows kept the product from the owners, who shared one block per rate | A public aggregate on a unique key becomes a projection, and the guard on its constant count is removed | 6.91 GB | 2.36 GB |
| A sum of sums by finer groups | Owners shared one block per product type | `merge_aggregates` | 3.97 GB | 2.29 GB |

Together they change the nightly batch by less than 0.1%.

## Wrong guesses

- Treating `COUNT(DISTINCT x)` only as two levels of aggregation drags every sum of the query through the key index once per
  group. With few groups the sums now have an aggregate of their own.
- The rewrite of `<>` on the owner column first counted pairs with a measure of its own, beside the query's count. It now reuses
  any term that is positive for every pair.
- "A join with a public table is always worth doing at the owner" is false when it repeats rows. In TPC-H Q7 it multiplied the suppliers
  by 25 nations, although the same table could be looked up from the customers. Lookups now come first.
- Random queries found two wrong answers that the 289 written ones missed. Factoring a product whose type drops the scale
  (variance) rescaled it twice. And DuckDB 1.5.1 interpolates a `DECIMAL` median as `low + trunc(delta * weight)`, while its
  newer source truncates the sum; the two differ for negative values.

## Errors

Moving an expression below a secret join evaluates it on rows that the join would have removed.

| Option | Cost | Use |
| --- | --- | --- |
| Leave it on shares | One shared row per input row, and many functions have no circuit | No |
| Evaluate under `TRY`, share a failure bit as a key, raise the error on shares | Twice the blocks | Expressions that can fail: casts, `sqrt`, `ln` |
| Widen to 38 digits | 21 more bits on 92 for the nightly sums, and 128-bit products at the owners (estimate) | No |
| Move it anyway | An overflow in a removed row fails the query | Arithmetic |

Every nightly measure can overflow `DECIMAL(18,8)` in principle, so the second or third option would tax all reports for a case that
needs a single loan of EUR 10 billion. The last row was a known deviation from "rewrites add no errors"; `deferred_overflows.md` narrows it.

DuckDB's common subexpression elimination moves an expression that occurs under two `TRY`s out of both, and the error escapes. The
printer hides each `TRY` in a lambda.

## Calls that shared every row

Thirty-two single calls on a table of 1.1 billion rows, grouped by a column of the register, showed that ordinary SQL could still share every row. Planned GB, each change alone:

| Call | Before | After | Change |
| --- | --- | --- | --- |
| Latest row per key, by `row_number() = 1` after the lookup | 3,600 | 4.3 | Owners rank within each value of the columns that the joins read |
| `sum(greatest(a - b * lgd, 0) * pd)`, on 1.6 billion rows | 1,700 | 11.6 | Only `lgd` is enumerated. The test for a failed cast was one `CASE` in a filter, which made its 16 flags keys; it is now a sum per branch |
| `mode(stage)` | 1,100 | 2.0 | A count per value, then `arg_max` |
| `arg_max(id, balance)`; `first(stage ORDER BY ...)` | 476; 371 | 1.8; 1.4 | One `min` of the keys as digits of an integer |
| `stddev(a - r.b)`; `sum(a * (b - r.c))` | 469; 272 | 3.6; 1.8 | Products are multiplied out |
| `sum(power(a - r.b, 2))` | 1,412 | 2.2 | An exact sum of squares, where the last bit does not matter |
| `stddev(a / r.b)`; `corr(a, ln(r.b))` | 1,240; 1,137 | 56; 36 | The register's factor scales the owners' partial moments |
