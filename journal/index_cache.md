# Reusing a key index across batches

## Problem

A new report on the night's snapshots should take under 60 s. Under the hybrid policy its index costs about 1 GB, so nothing needs caching.
Under the strict policy the sort is most of a report's bytes: 13.0 of 17.1 GB for q17, and 26.0 of 35.5 GB for q18 (cost model, 2.4 billion rows).

## Options

Only the last was built.

| Option | Consequence |
| --- | --- |
| Keep the earlier batch open and add queries to it | The plan, its hash and every task index change, and the log needs a new kind of entry |
| Address any stage by a hash of its operations | It would never match. The batch derives the index of `loans` from one sort of three tables, and a single report sorts `loans` |
| Cache only the batch's one sort | Each report then pays for deriving its own index, and must know the earlier batch's key lists |
| **Address an index by its meaning** | The key is the key lists, their shapes, the seed, the policy and the snapshot versions. Any way of building it serves any reader |

Three things depended on the rest of the batch, and no longer do: the order of an index's parts, its partition count, and the pairs of
parties that know the factors of its permutations. The partition count now follows from all declared keys of the same types, unless that
would make the partitions more than 8 times smaller or 2 times larger. An index outside that range, or on an undeclared key, is reused only
by a batch that relates the same key lists.

The strict batch itself costs 396 GB with these changes and 398 GB without (cost model).

## Why it is sound

A cached index is three values from one attempt of one task, and they describe only the owners' row order, which is a function of the
snapshots. The operations that build them are copied, so nothing else in the program depends on their random choices. That copy costs a second
sharing of the keys where a query also reads them.

A worker imports its cache as checkpoints of the new batch, with their attempt IDs. The leader's rule for its own restart then applies
unchanged: three equal attempts count, two repair the third, and anything else runs again. The cache needs no protocol, no sync and no log
entry. Reading an index again opens nothing that a retry of its consumer would not open.

## Measured

2.4 billion rows on 152 machines, one run each, exact answers, the local stage included.

| Policy | Report | Index | Seconds | Traffic |
| --- | --- | --- | --- | --- |
| strict | q18 | sorted | 68.1 | 33.0 GB |
| strict | q12, in the next batch | q18's, from the cache | 34.5 | 12.1 GB |
| hybrid | q17, q18 | built again | 17.9, 29.9 | |

Reuse after the whole strict batch, where the index is derived from a larger sort, is tested only at small scale.
