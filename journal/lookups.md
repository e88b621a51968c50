# Lookups in a register

## Problem

`explain` at 2.4 billion rows showed "join by an oblivious sort of 50 and 10769088 rows" in five of the 60 workload reports, at 23 to
29 GB each. The result of a top-k, or of a grouping by parent, has no key index, so its join sorted the register with all names.

## Options for few rows against many

Only the last was built. The other costs are estimates, for 50 keys and 11 million rows.

| Option | Bytes per register row | Why not |
| --- | --- | --- |
| Broadcast with one-hot digits | 130 | 7 bits per party and pair |
| A secret Bloom filter, then a compaction | 200 | The compaction moves the names |
| Binary search with distributed point functions | 70, with small partitions | The partition of a secret key is secret, so every partition serves 13 reads per key |
| The owner encrypts its table under a shared pseudorandom function | 45 | Needs a cipher circuit, and an owner that is a computing party |
| **Two-level search in the sorted key lists** | 45 for the input, and 10 to 40 | |

Sharing the names once is the floor for all of them, so a point function gains little. The search needs one new local operation, a Boolean
matrix product whose tile is one machine word. Its cost grows with the probe rows, and reaches that of a sort at a few thousand.

## What each change gained

Planned GB at 2.4 billion rows, hybrid, approved sizes. The changes landed together; each row is a report whose plan mainly the named one
changed. Compaction between operators landed in between, and had by itself taken insurance 13 to 27.9 GB and credit 20 from 108 to 67.9 GB.

| Change | Report | Before | After |
| --- | --- | --- | --- |
| `search_join` | insurance 11; payments 12, 14, 16 | 25.2; 31.6, 32.9, 32.7 | 1.9; 5.6, 3.9, 3.0 |
| `fetch_columns_late` | credit 20; payments 15 | 67.9; 39.3 | 35.2; 19.9 |
| `IN` with a top-k as an inner join, measured alone | premiums by line of the 20 largest holders, default sizes | 18.0 | 6.1 |
| `push_lookups` | insurance 9 | 84.6 | 44.5 |
| Both passes | credit 6; insurance 13 | 76.4; 27.9 | 22.2; 3.6 |
| `enumerate_attributes` | payments 23 | 56.9 | 6.8 |
| Published values, measured alone and later | payments 10, 13, 30 | 238, 111, 45 | 21, 85, 34 |

`fetch_columns_late` made insurance 27 costlier (2.1 to 2.5 GB), whose filtered register is small. Insurance 15 has about two rows per key
after its filter, so enumerating its regions and deductibles cannot win. All three passes are therefore decisions of the plan search.

## Mistakes

- Moving a lookup above a `LIMIT` makes the selection an inner one, which breaks ties by all its columns. The first version let a key that the answer
  does not contain choose among tied rows. Only released columns may now, and the pass does not apply otherwise.
- The public join first replaced a column with one value per owner by a `CASE` on the owner column. Groups by it were then no longer local, and
  payments 30 rose from 45 to 82 GB. Such a column is now an owner column in the placement analysis. Replacing `banks` by its published
  rows in a join on the owner column then took that report to 158 GB, so such joins are left to join ordering.

## Not built

A public key index for columns with many values that everyone may see. It would save the one word per row and use that a hybrid index costs.
