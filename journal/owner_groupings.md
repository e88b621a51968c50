# Groupings that one organization knows

## Problem

Four nightly reports group by a column of the register: q09 by country and sector, q15 by country, q23 and q25 by parent. They sorted
obliviously, for 127 GB when each runs alone, and q23 and q25 each needed a task of millions of rows. The office knows these groupings, so a
sort computes something that it could supply.

All figures are the cost model's for one report alone, under the hybrid policy, with the manifests of 2.4 million rows scaled by 1,000,
unless they are marked as estimates. The register has 11.2 million padded rows in 973 partitions, and at most 6.7 million parents.

## Moving sums across partitions

| Design | Words per register row (estimate) | Verdict |
| --- | --- | --- |
| Dense group numbers, one slot per group in every partition | 2 | Only for few groups, and the numbering needs a global window at the owner. The chosen design costs 0.15 GB more for q09. Not built |
| Any permutation, as a Clos network routed by edge colouring | 8, and a carry for groups that span partitions | Two exchanges, and one cleartext task that sees all rows. Not built |
| Hash cells into as many targets as sources | 25 or more | A cell has a mean of 12 rows, so padding is at least fivefold, and the exchange has a million cells. Not built |
| Sum per partition, then hash cells into few large targets | 9 | Chosen: one exchange, one method for few and many groups, and a group of any size has one row per source |
| The same, with targets that the owner balances greedily | 6 to 7.5 | No bound that holds for all data is much below the hash's, and it needs a global task. Not built |

A target receives about 262,000 rows before padding, so a cell has a mean of 267 rows and a capacity of 1.64 times that. The number of
targets grows with the rows. The cells shrink as it does, so padding grows: about 3.5 times at ten times the rows (estimate).

A permutation cannot copy a row, but the first sum of each cell needs the prefix sum before it. Each cell therefore ends with a
separator, a zero row that is sorted after the cell's groups. Padding needs no mask: it sorts last at the target.

The owner derives the permutations from the encoded columns that it shares anyway, in two levels of small tasks, so there is no further
SQL. The compiler recognizes the case on values, not on plans: every grouping column of a block is still an input of one layout.

## q23: a key that is in no table

q23 groups by bank and `COALESCE(parent_id, counterparty_id)`. An unregistered counterparty may be some row's parent.

| Design | Hybrid | Strict | Remark |
| --- | --- | --- | --- |
| Sort by a fingerprint of the key | 56 GB | 106 GB with the index, sorting across partitions | The starting point, and still the plan under the strict policy |
| Move each bank's sums into the register and into a list of unregistered parents, and use the office's grouping | 81 GB; 43 GB with direct moves between parts | 113 GB with the index | Six banks times 18.8 million rows, of which at most a fifth are not zero. The parent list adds 7 GB to the oblivious index. Removed; see the commit "Add a pass that joins into the rows of the grouping owner" |
| Stay in the banks' rows, and let the office route them | 10.8 GB | not possible | Chosen. The office has the banks' keys from the hybrid index, so it knows the grouping key of every row |
| Sort by a 24-bit parent number | 26 GB (estimate) | 7 GB more (estimate) | Would help the strict policy. Not built |

The first guess was that the register's rows are always the cheapest row space. That holds for one sum per key, and fails for one per bank.

The office computes the routing inside the secret task, as one more operation on values that it knows. The target needs the keys of
all sources. They cross the exchange as shares of which the office holds all nonzero components, so no new message type is needed. The
planner derives who knows a value, so a key that depends on another party's input cannot be routed this way.

## Each change by itself

| Change | q09 | q15 | q23 | q25 |
| --- | --- | --- | --- | --- |
| Before | 13.2 GB, 620 rounds | 23.8 GB, 783 rounds | 56.1 GB, 795 rounds | 33.5 GB, 669 rounds |
| The owner's permutations | 5.4 GB, 86 rounds | 21.1 GB, 297 rounds | | 14.6 GB, 379 rounds |
| Direct moves between the parts of a key index | 3.5 GB | 16.3 GB | | 12.7 GB |
| Routing by known keys | | | 10.8 GB, 375 rounds | |

q15 gains little because its bytes are the masks of 72 blocks, one per bank and currency, before the grouping.

## What remains

- Under the strict policy q23 still sorts.
- A grouping by known keys has as many rows as its input, because the routing party does not know which rows are valid.
