# Fewer bytes for joins, pivots and composite keys

## Problem

The hybrid batch moved 501 GB in the cost model, and five minutes allow about 200. A profile by operation showed three patterns outside the
sorts: the parties ran protocols on values that the office already knew; a sum that moved between two key lists took four permutations
and a mask; and q30 sorted 45 million composite keys by comparisons.

All figures are the cost model's, for each report alone, with the manifests of 2.4 million rows times 1,000. They include input sharing.

## Each change by itself

| Change | Reports | Before, GB | After, GB |
| --- | --- | --- | --- |
| A party computes in cleartext what depends only on its own inputs | batch | 501 | 461 |
| | q08, q12 | 7.7, 15.7 | 3.1, 2.1 |
| Two permutations move a sum between key lists; wide values move in one form only | q20, q24 | 64.0, 25.5 | 39.6, 10.1 |
| A full join of aligned blocks is one block | q22 | 18.7 | 15.0 |
| A composite key extends the hybrid index of its prefix | q30 | 100.4 | 68.1 |
| A radix sort instead of indicators, and a new ring after an aggregate | q30 | 68.1 | 44.6 |
| | q22 | 13.7 | 11.7 |
| Nested masks merge | q15, q24 | 15.2, 9.1 | 9.2, 7.1 |
| Adders count bits; a presence test counts owners, not blocks | q20 | 36.3 | 30.4 |
| Every operation's roles balance the links | busiest link over the mean; another change to q23 landed between the two figures | 1.20 | 1.12 |
| Partitions of 92,000 instead of 23,000 rows | batch | 271 | 245 |

Rows of one report differ slightly in their "before" figure where the padding of a batch and of a lone query differ.

## Values that one party knows

Under the hybrid policy the office knows both the index and its register, and so every bank row's sector. The first design added input
kinds for "a register column in a bank's rows" and for each indicator of it, which would have touched the plan, the local stage and the
runtime. The planner instead marks every operation whose operands come from one party, and gives it a fourth form of sharing. No operator
changed, and the rule also makes the placement of a transfer and the group numbers of a composite key almost free.

The first version gave wrong answers in stages above 4 MB: the link balancer reassigned the "pair" of a cleartext conversion, which for
this form is its holder. The random programs of the unit tests were too small to be balanced. A test now covers that size.

## Moving a sum between key lists

For `S` source rows, `T` target rows and an index of `N` rows, in words:

| Route | Words | Verdict |
| --- | --- | --- |
| Sum into the group order, mask, spread | 9 N + 2 T | The first design. The mask clears rows beyond the last group |
| Groups stay in sorted order, and a rotation within each group replaces the compaction | 4 N + 2 T | Costed, not built: it needs another supplied permutation, and fails for groups that span partitions |
| The smaller side occurs before and after the other | 2 (2 S + T) + 2 T | Chosen |

Under the strict policy each pair of source and target lists costs about 40 row indexes per row for its placement, which one wide
column repays.

## Pivots against composite keys

q30 groups by counterparty and currency.

| Layout | Rows | Index, GB | Verdict |
| --- | --- | --- | --- |
| Pivot by 11 currencies | 286 million | 0 | Four comparisons per row would be 58 GB alone (estimate) |
| Composite key, comparison sort of a 91-bit fingerprint | 45.5 million | 42 | Built; still used when nobody may see the prefix |
| Composite key, comparison sort of (group number, currency) | 49 million | 20 (estimate) | Not built |
| Composite key, positions from the prefix's index, then a radix sort | 49 million | 8 | Chosen |

The last two partition by counterparty alone. A counterparty may have 12 keys, which multiplies the variance of a partition's size by 12.
With partitions of the usual size the padding would be 46%, so these partitions are four times as large, for 21%. For q21 and q20 the
pivot wins, because their pivoted values only enter dot products, which cost nothing per row.

The owner sends each prefix once, and the parties derive the positions from a secret bit per row. They are a permutation for any bits, so an
owner's error cannot make a placement open something that depends on the data.

## Partition size against padding

| Rows per partition, all lists together | Padded loan keys | Batch, GB | Memory per task of the largest stage |
| --- | --- | --- | --- |
| 23,000 | 15.5 million | 271 | 59 MB |
| 92,000 | 13.8 million | 245 | 218 MB |

Partitions grow only beyond 96 of them, so that small batches keep their parallelism.

## Costed and not built

- Extending a narrow ring after a move, instead of moving in the consumer's ring: 3.7 GB on q20. The wrap bit costs two wide words per
  target row, which cancels the gain for a 91-bit sum.
- Lookup tables from a dealer for comparisons: every block size from 1 to 3 bits costs 4 bits per bit, as the ripple circuit does.
- Relaying the office's permutations through the office, to unload the links between the other two parties: twice the words for those
  that are relayed.
