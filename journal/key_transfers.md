# Moving values between key lists

## Problem

A join copies each measure from the rows of some key lists (S rows) to those of others (T rows). The first transfer repeated the smaller side before and after the other one, and
took a prefix sum between a permutation and its inverse: 2 (S + T + M) permuted rows, with M = min(S, T). Building its permutation cost 40 row indexes per row of an oblivious index, 3 GB at
full scale. Arithmetic permutations were 31 of the example night's 148 GB, and 59 of 248 GB under the strict policy.

## Options

Permuted rows per value. A side is *distinct* if it is one key list.

| Method | Both distinct | Target distinct | Neither | Verdict |
| --- | --- | --- | --- | --- |
| Through the group order of N rows | 4 N, and a mask | the same | the same | Kept for computed values |
| Repeat the smaller side | 2 (S + T + M) | the same | the same | Replaced; commit `20d8356` removes it |
| Order both sides by the target's rows, and subtract neighbors | 2 (S + T) | 2 (S + T) | does not apply | Not built: its permutation needs a further transfer |
| Through the list of common keys | S + M + T | 2 S + M + T | 2 S + M + 2 T | Chosen |

The list of common keys must end in zeros, so that unmatched targets need no mask. The source's compaction takes them from M appended rows. Unmatched rows sort first, where neither a suffix sum of the
source nor a prefix sum of the target sees them. The first row of each common key follows from a parity bit, so no scan depends on the size of the padding's group.

## Each change by itself

Planned GB of the example night at 2.4 billion rows.

| Change | Hybrid | Strict |
| --- | --- | --- |
| Before | 128.8 | 232.4 |
| The list of common keys | 126.7 | 225.3 |
| Pairs of factors from a maximum spanning forest | 126.7 | 222.7 |

A value that leaves one permutation at one pair of parties and enters the next at another costs a further word. Pairs were assigned in program order, so the few bits that built a permutation decided them,
and not the measures that used it.

## An index of fewer key lists

An aggregate's result has as many rows as its index, which also covers the tables that are joined later. A comparison per month thus ran on 27 million rows of which 16 million could be groups. The aggregate now derives
the index of its own lists, and a join moves the result back by one permutation; an unchanged sum still goes directly. Extra row spaces inside one index would have changed every operator, whereas a derived index changes
only joins and unions. The first version missed the join by a secondary key, which then fell back to a sort. Deriving an oblivious index costs about 35 bytes per row (estimate), so it is a decision of the plan search.
