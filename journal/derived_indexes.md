# Deriving more indexes from one sort

## Problem

The strict nightly batch sorted 102 million keys, although its tables list 35 million counterparties. Four reports sorted the union of
`loans` and `trades` beside both tables' own lists, and q30 sorted (counterparty, currency) separately.

## Changes

Cost model at 2.4 billion rows. The batch fell from 292.1 to 248.9 GB (strict) and from 155.5 to 149.0 GB (hybrid). No full-scale run has timed these changes.

| Change | Strict | Hybrid |
| --- | --- | --- |
| A union's rows lie on its tables' key lists, each row in the first list that has its key. A local anti join selects them | 23 GB against the plan in which only q23 kept the union's list | |
| The oblivious index of a composite key extends that of its first column | q30: 8.5 GB | |
| A factor passes through permutations in its own ring, which is extended before the product | q20: 9.7 GB | q20: 2.9 GB |
| Wide Boolean columns move between parts by a `KeyTransfer` | q23: 2.7 GB | |
| An owner's grouping tests conditions by a segmented OR instead of a count | q25: 2.4 GB | q23 and q25: 3.3 GB |

The first, second and last are search decisions that are off by default. The first two make a query alone costlier, and win only if other queries sort
the same lists. q23 first rejected the per-table lists, because it expected three other queries to pay for the union's, and they had all left it. A query
whose key list has lost users now repeats its key decisions.

With approved sizes, `credit` stays at 105.2 GB. `prudential` falls from 349.1 to 344.5 GB, and the segmented OR raises its rounds from 2,330 to 2,431.

## What remains

- An extended index is not cached, so q30 pays 10 GB for it on unchanged snapshots too.
- Strict q23 still sorts for 32 GB. Moving each bank's sums to the register's rows was costlier (`owner_groupings.md`), and was not tried again.
