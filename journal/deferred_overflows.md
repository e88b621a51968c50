# Overflows in rows that a join removes

## Problem

Pre-aggregation moves arithmetic below secret joins. An overflow in a row without a match then failed a query that DuckDB answers. The
differential tester found 2 such queries in 10,000. Value bounds do not exclude it for the nightly reports: they declare no `ranges`, and
DuckDB gives `amount * eur_rate` the type `DECIMAL(18,8)`. Declaring ranges would not help either, because the largest amounts are in yen,
and the bounds multiply them by the largest rate.

## Options

| Option | Nightly batch at full scale, hybrid | Verdict |
| --- | --- | --- |
| No guard | 501.5 GB (cost model) | Violates I9 |
| A failure bit as a key of the partial aggregate, as for casts before | Twice the blocks (estimate) | Replaced |
| Widen the arithmetic to 38 digits | 21 more bits on 92, and 128-bit products at the owners (estimate) | Still overflows beyond 38 digits |
| Count the failed rows as one more measure, and test the count in each row that reaches the last aggregate | 625.5 GB, 30,039 operations instead of 20,108 (cost model) | Kept for a single kind of failure |
| The same, except for types of 18 or more digits over tables of more than 65,536 rows | 501.5 GB, the same program (cost model) | The first choice; removed, because it violates I9 |

Where the join feeds the last aggregate directly, the guard is one bit per row: 0.6% for q08, 0.4% for q12 and 2.9% for q11. Where the count has to
pass pivots or a second aggregate, it is a wide sum: 68% for q15 and 156% for q20, which are 117 of the 124 GB. A guarded sum is also
another input than the unguarded sum of another report, so the two no longer share their permutations.

## Choice

The two dear reports had something in common: their failure condition read both sides of a join, so pre-aggregation made the failure bit a key, and
doubled the blocks. An aggregate with few groups now tests each kind of failure in a separate `bool_or`, which stays one bit wide through joins and
pivots. These figures are for a later, cheaper batch:

| Guards | Batch, GB | Busiest link, GB | q15, GB | q20, GB |
| --- | --- | --- | --- | --- |
| With the exception | 181.1 | 28.4 | 8.9 | 29.4 |
| All, by one count | 236.9 | 41.8 | 17.2 | 72.8 |
| All, by separate tests | 193.8 | 31.9 | 8.9 | 38.2 |
| The same, and a failed row takes any value of the range, not only 0, instead of NULL | 185.4 | 29.2 | 8.9 | 29.9 |

The last row is the choice: I9 costs 3% of the busiest link.

## Correlated subqueries and implied filters

Decorrelation pulled the correlated predicates above aggregates, windows and projections, which then evaluated inner rows that match no outer
row (differential seed 20513). Now an expression that can overflow, by the bounds of the scanned columns, is treated like one that can fail: a
projection moves above the join, and an aggregate or window takes the general dependent join, where the guards above apply.

| Correlated `SUM(amount * rate)`, hybrid, full scale (cost model) | Join phrasing | Dependent join |
| --- | --- | --- |
| Per counterparty, summed by country | 2.97 GB | 2.98 GB |
| As a filter on trades | 2.85 GB | 3.75 GB |

A `TRY` around the arguments, with a guard on the pulled output, did not fix the seed, and has no form on shares. Widening fails beyond 38 digits.

`push_filters` had the same defect in the filters that it derives: the copy of a filter for the other side of an equi-join, and the filter that a
disjunction implies for one input. It now omits those that can overflow.

## What failed

The printer hides each `TRY` from DuckDB's common subexpression elimination in a lambda. A `CASE` on a condition that always holds hides it too, and
builds no list. The differential tester found a wrong sum after 4,800 queries: inside a `CASE` branch that only some rows take, the `TRY` of DuckDB 1.5.1
returns the values of other rows. The lambda stays, and the corpus has the case as `guard_in_some_rows`.

## Rows that a limit removes

The result broke ties by its outputs, so it evaluated them on all rows, and an overflow in a row beyond a subquery's `LIMIT` failed the query.
Such a limit now stays below the outputs if one of them can fail. Like any subquery's limit, it breaks ties by its input columns; the surviving rows
are then ordered by the outputs. Ordering the result itself by those columns would save the second sort, but its order would reveal them (I5).
No plan in `plan_costs.csv` changed.

## The total row of an empty `ROLLUP`

An expression that shares cannot evaluate moves below an aggregate and returns through `any_value`. That is NULL in the one row of an aggregate
without groups or input, which gave a wrong value. An expression without columns now stays above the aggregate.

## Partial sums beyond 38 digits

Two separate limb decompositions, for sums and for variances, each missed a case: a factor of `sum(a * b)` that pre-aggregation sums alone, and a square
that reaches an owner through a `UNION ALL`. One decomposition in `split_wide_sums` now serves the pass and the join splitter, and `push_expressions` leaves
on shares any product that a rewrite made and that can exceed its type. Splitting where the owner's aggregate is built was rejected: unions and sweeps put a
projection above that aggregate, which would recombine the limbs at the owner. No report's planned bytes changed by more than 1%.

Calling every function that counts as unable to fail on extreme arguments in DuckDB showed four more kinds of errors, which now have guards: the least
integer modulo -1, slices beyond 32 bits, week numbers in the earliest year, and arithmetic that gives an `INTERVAL`.

## Filters above joins

`FROM a JOIN b ... WHERE ln(a.x) > 0` failed for an unmatched row of `a`. DuckDB's optimizer does the same, so this had passed for correct, but the reference is
unoptimized. The tester missed it because it put each filter into a `SELECT` of its own.

Such a filter now stays above the join, where the existing guards apply. Above a join at one owner, the printed SQL needs an `OFFSET 0`, or DuckDB pushes the filter down itself (seed 405285).
With approved sizes, owners also drop the rows that it rejects without an error.

Of 210 reports in seven nights, none changed by more than 2%, with or without their `ranges`. A test query with `WHERE ln(amount) > 5` stayed at 0.6 GB under `sum`, and
went from 0.3 to 2.0 GB under `count(DISTINCT key)`. A comparison between the inputs of a many-to-many join still moves into the condition, because the join's bound depends on it.

Join reordering had the same defect for a key that can fail, and decorrelation for a sum of a 38-digit column. The joins below such a key now stay together, and such a subquery takes
the dependent join. Neither changed any of the 210 reports.

Treating date arithmetic the same way failed. Any date without `ranges` can overflow, and two test queries then lost their plans: a lookup by `date_trunc('month', d)` went from 0.7 to 261 GB,
and a grouping by the days after `DATE '2026-12-31' - INTERVAL 10 DAY` from 4 to 2,173 GB. Filters and keys therefore still move if only a finite date beyond 100,000 years can make them fail.

## A guard inside a guard

Differential seed 400052 pushed an expression through a projection that already held a guard. That put `error()` under `TRY`, which DuckDB refuses, and the query
failed on any data. The check now follows each substitution.
