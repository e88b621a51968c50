# Protocol changes for the full-scale batch

## Problem

The cost model put the hybrid batch at 535 GB for 2.4 billion rows (the manifests of 2.4 million rows, times 1,000), against a target
of 200. By operation: comparison sorts about 170 GB, conversions of bits and their replication about 100 GB, circuits about 60 GB, of
which divisions by 10^6 for ROUND were 19 GB. The most loaded link carried 25% more than the least loaded.

## Each change by itself

Declared by the cost model, which the tests hold to measured traffic; not run at this scale. All rows are from one commit, with the
other changes switched off.

| Change | Hybrid, GB | Rounds | Strict, GB | Rounds |
| --- | --- | --- | --- | --- |
| None | 534.5 | 2,100 | 657.0 | 2,326 |
| Division on addends | 524.3 | 2,100 | 646.8 | 2,327 |
| Direct product for a bit with one use | 525.8 | 2,100 | 648.4 | 2,326 |
| Comparator blocks of 8 bits, in sorts of 64 or more partitions | 526.9 | 2,100 | 643.8 | 2,393 |
| The same with 16 bits (rejected for its rounds) | 523.3 | 2,217 | 637.4 | 2,665 |
| The three that were kept | 507.9 | 2,100 | 625.1 | 2,392 |

**Division on addends.** The circuit for a 93-bit value by 10^6 sent 789 bits per party in 118 rounds, after a 92-round adder. Now the
two holders of a two-party sharing divide their addends in cleartext, and a circuit sees only the 20-bit remainders and the top bits.
The dividend also keeps its own ring, however wide the quotient's consumers are. Rounding half away from zero still needs the
dividend's sign, a full-width comparison. It is used from 8,192 rows, if the dividend has no Boolean form yet and is at least twice as
wide as the divisor. The first version let quotients and remainders each read a replicated dividend. Once long stages were cut into
phases, the two could run in different tasks, which see different sharings after a recomputation. They now read one two-party value,
which no cut crosses.

**Direct product.** Converting a bit and replicating it costs 3 words, however many values it then masks. With a single use, sharing
the outsider's terms directly costs 2.

**Link balance.** A permutation that a computing party supplies sends only between the other two, whatever the rotation. A greedy pass
now moves conversions to the least loaded links of each stage. The total is unchanged; the most loaded link of the hybrid batch fell
from 88.5 to 84.9 GB, against a mean of 80.0. A stage that has permutations but few conversions stays uneven.

## Tried on paper, without gain

- A conversion of a bit to replicated shares in fewer than 3 words. Every variant found leaves one cross term that no party can compute.
- Masks over the integers instead of the ring: 40 bits of statistical security over 2^32 conversions need 73-bit masks, against rings
  of 91 to 112 bits, and would make the privacy statistical.
- Uneven comparator trees at the same depth: at most 3% fewer bits.

## What remains

These changes remove 5%. The rest of the gap is in the plan, not in the protocols: 76 GB are comparison sorts of 3 to 11 million rows
in one partition (q23, q25, q27), 40 GB is the separate index on counterparty and currency (q30), and q20 permutes about a hundred
columns.
