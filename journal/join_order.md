# Join order by dynamic programming

**Problem.** Joins were ordered greedily by nine ranks and a growth threshold, and the search tried other steps only if its budget lasted. A batch divided that budget by bytes, so its
costliest report left the others none. All figures are `explain`'s at 2.4 billion rows, hybrid, with default sizes.
Besides the nights of this repository, the counts of reports include model-written test queries that were not kept.

## Options

| Option | Result |
| --- | --- |
| Dynamic programming over sets of inputs, one order per set and probe input | Changed 2 of 270 reports by over 2%, both for the worse, by up to 19%: symmetric orders have equal estimates. The search now tries three complete orders |
| The same, with an aggregate between two secret joins as a step | Chosen. Two test queries that join lending with totals per sector fell from 8.0 and 14.1 GB to 1.7 and 1.5. One of 300 reports rose by 8% |
| That step at a flat cost per row | Nightly 12 rose from 1.2 to 1.7 GB, because 648 groups looked as cheap as 6. The cost now grows with the bits of the group number |

I expected gains from the enumeration itself, and there were none: after the cleartext lookups, most reports have two or three inputs. Of 97 model-written test queries, the expensive ones had
a cleartext join that no order of the join graph could reach.

## What each change gains

| Change | Test query | Before | After, GB |
| --- | --- | --- | --- |
| A semi or left join may use an equal column | `EXISTS` on the register's copy of the key | 3,436 | 0.7 |
| A correlated subquery takes its values from one input of a secret join | collateral valued after origination | 210 | 0.9 |
| `ASOF JOIN` likewise | the grade at origination, by rating | 957 | 25 |
| The key of an owner's `FULL JOIN` keeps its bound and origin | the change between two months, by rating | 566 | 0.6 |
| Nested left joins below a short list | every sector, even without loans | 29 | 1.8 |
| A cast that ranges prove safe is no barrier | a cast in a CTE that is joined again | 74 | 3.3 |
| `unnest_lookups` | `collateral LEFT JOIN (loans JOIN register)` | 44 | 25 |
| `distribute_joins`, for padded keys | the same | 24 | 0.6 |
| `distribute_joins`, for unions | one of three inputs keyed by a security's issuer | 76 (approved sizes) | 22 |
| `push_lookups` on a composite key | a `ln` in a CTE that is joined again | 63 | 14 |
| Key lists chosen by cost under default sizes too | liquidity 23 | 6.6 | 0.13 |

## Compile time

Each query now has its own budget. At 0.7 s per query, accepting the example night took 4.7 s instead of 2.2 on the cluster. Four changes followed: a cap of 0.4 s, a cache of each pass's result
across trials, no trials for operators on few rows, and counting tabulated expressions as work. One run each with clang at -O1, on a loaded machine:

| Night | Before: elapsed, CPU | After, s |
| --- | --- | --- |
| example | 3.1, 5.6 | 2.3, 5.1 |
| systemic | 1.8, 2.8 | 1.5, 3.3 |
| payments | 2.4, 4.4 | 2.4, 7.0 |
| insurance | 2.3, 4.3 | 2.0, 5.4 |

Nights with many expensive reports now run up to four times as many trials.

## Removed and kept

Removed: the ranks and the growth threshold of the greedy order, the division of a batch's budget, the ratio that chose between filtered and unfiltered key lists, the group limit for an input of a union,
a second implementation of merging aggregates, and a special case for small semi joins.

No whole pass became redundant. Disabled alone, `defer_filters` adds 27 GB to insurance, and `defer_lookups` and `compare_extremes_per_row` add 1.6 and 1.7 GB to the example.

## Tried and dropped

- Looking up dependent groups, such as a name, above an aggregate that sorts: commercial 21 rose from 87 to 144 GB under approved sizes.
- Listing NULL in every unfiltered key list, for padded keys, was not built. It would tell the index builder whether an owner's table is empty.

## Still expensive

- Groups per loan by a register attribute, where no declaration says that a loan has one borrower: 400 to 660 GB.
- `UNION`, `INTERSECT` or `EXCEPT` of an owner's row keys, if one side joins a register: 37 to 52 GB.
- `(SELECT count(*) ...) = 0` with a correlated inequality: 65 GB, against 17 for `NOT EXISTS`.
