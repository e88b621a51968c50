# Share forms: when to reshare

## Problem

The links are the bottleneck. If every operation ends in replicated shares, a product costs 3 words per row and a permutation 4,
although most results only feed a sum, a prefix sum or the next permutation, which work on additive shares as well. The grouped
sum (permute, prefix sum, permute, difference) and its transpose run once per measure.

## Options

1. **Peepholes** for sums of products, dot products and the grouped-sum chain. Each needs its own fused operation, and a chain with
   one more row selection in it silently costs double. Not built, except that a row sum of products becomes one operation, which
   saves memory.
2. **Reshare as late as possible.** Simple, but a product with k linear consumers is reshared k times, and a value whose rows are
   repeated is reshared after it has grown.
3. **A sharing form per value, and explicit resharing operations** placed by a cost estimate. Chosen.

The estimate is area flow, from technology mapping. Walking backwards, each linear operation divides the cost of its eventual
resharing among its additive operands by their row counts. A value stays additive if its consumers' parts total no more than
replicating it. This keeps `v - shift(v)` additive, where a single-use rule would not. It is a heuristic, linear in the graph; an
exact answer is a minimum cut, which was not tried.

Permutations are products of factors that pairs of parties know. A second pass orders the factors so that a permutation starts at
the pair where the previous one ended. A computing party that supplies a permutation needs only two factors.

## Numbers

Words per row. The last column is measured by `tests/mpc/planning/assign_sharings_test.cc`; the middle one is arithmetic.

| Pattern | Always replicated | With forms |
| --- | --- | --- |
| Sum of two products | 6 | 3 |
| Row sum of a linear function of products | 3 | 0 |
| Count of a bit | 3 | 1 |
| Permutation supplied by a computing party | 3 | 3 |
| Grouped sum through two such permutations, a quarter as many groups as rows | 6 | 2.5 |
| Its transpose, on all rows | 6 | 4 |

## Bit times value

A mask converts its bit to arithmetic shares (3 words, once for all values that it masks) and multiplies. A direct protocol needs
2 words for the first value and 1 for each further one. It wins only for a bit with a single use, by one word, and is used for
those (`full_scale_protocol_bytes.md`).

## Placement

The first version shuffled the destinations with the general permutation protocol and opened them within the last pair: 4 words.
A test that looks for repeated message contents failed on it, because one party forwarded a message unchanged. That was harmless,
but it showed that the message could go directly: now 3 words in the same 2 rounds. A one-bit radix sort of 32,768 rows fell from
15.3 to 13.4 bytes per row (measured).

## Not built

An input that only feeds a permutation could arrive in two-party shares, saving 1 word from its owner. On the links among the
computing parties that is about 4% of a grouped sum (estimate), since most owners use other links.
