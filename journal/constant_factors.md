# Constant factors of every night

## Problem

The example night planned 148 GB under the hybrid policy and 248 GB under the strict one, against goals of 100 and 180. No protocol dominated. Planned GB by operation, at 2.4 billion rows:

| Operation | Example, hybrid | Example, strict | `systemic` | `prudential` | `credit` |
| --- | --- | --- | --- | --- | --- |
| Permutations of measures | 31 | 59 | 4 | 40 | 16 |
| Arithmetic inputs | 24 | 24 | 1 | 10 | 14 |
| Bit conversions and their replication | 14 | 19 | 1 | 13 | 4 |
| Comparison sorts | 7 | 47 | 14 | 135 | 11 |
| Permutations of planes | 6 | 13 | 3 | 23 | 5 |
| Total | 148 | 248 | 41 | 345 | 105 |

The last three nights are hybrid, with approved sizes that are extrapolated from smaller data.

## Each change by itself

The example night, each row on top of the previous one.

| Change | Hybrid | Strict |
| --- | --- | --- |
| Before | 148.2 | 248.0 |
| Reflected compaction and radix passes; two-party bit products; conversions in the pair of their sum; the zero test | 137.2 | 235.8 |
| Inputs that are not replicated | 128.8 | 232.4 |
| [Key transfers](key_transfers.md) | 126.7 | 222.7 |
| A smaller sample in sorts with a small limit: 1.1 comparisons per row instead of 1.5 | 126.7 | 222.4 |
| Ranks for known sort keys; late reads; sums without masks; indexes of fewer key lists; three levels of adders | 119.7 | 217.6 |
| Resharing costs divided by bits instead of rows; narrower comparators for thresholds | 118.8 | 216.6 |
| XORs and masks of planes stay in additive shares; the smaller of both divisions of a cost | 118.4 | 215.8 |

The changes of one row were measured together.

**Reflection.** A stable partition multiplies each bit by a rank. If the second class is reversed, its destination is the rank plus the bit times a public number, which is linear: 4 row indexes instead of 7. Such passes over
a key's Gray code sort it, at 6 row indexes per bit instead of 8, and leave only the rows of odd keys reversed.

**Zero test.** Two addends sum to -1 only if they differ in every bit, so testing x - 1 halves the gates.

**Inputs.** A permutation starts from two-party shares, and a product with one party's value needs the explicit addend only at that party. The pass runs after the stages are cut, so it constrains no checkpoint. It saves
mostly on owners' links, which are not the bottleneck.

**Top-k.** IDs of 165 bits broke ties and passed through every permutation. The office now replaces them by 17-bit ranks, and the winners' IDs are read by row index. Tracking which blocks are in key order would have
served parts under the strict policy too, but no descending order, no owner grouping and no concatenation.

**Links.** A supplied permutation loads only the links between the other two parties. With circuits routed through a hub, the most loaded link was 5% above the mean instead of 10%; later savings in circuits raised that to 9%. Stages without circuits stay uneven.
Other stages could offset them, for 8% less time if they overlap and 7% more if they do not (estimates); that was not built.

On two later nights, a monthly comparison per person fell from 34 to 15.6 GB, and a count into 30 groups from 27 to 11.9 GB.

## Tried on paper, without gain

| Idea | Why not |
| --- | --- |
| A sign from digit tables that the third party deals | 4 bits per bit for digits of 1 to 3 bits, as now |
| Owners permute their own inputs, or deal masks | One owner and one party could then collude |
| A permutation that drops rows early | The party that lacks the last factor knows the others, so all rows must reach the last pair |
| Prefix counters on Boolean shares, in one radix pass | 20 row indexes for 12 groups, against 22 |
| Hamming distances or Patricia tries in a sort | More than the 0.55 w bits per party of a digit comparison |
| A shuffle instead of columnsort's first sort, or splitters | 0 to 12% less |

## Not built

- **One key list per owner across its tables**, about 15 GB of the hybrid night (estimate). The bound relates two snapshots that are delivered separately, so it is a new disclosure and needs a new declaration. Approved sizes need neither.
- **A 23-bit hash from the owners** for the oblivious index, with a second sort of the colliding runs: 5 GB of the strict night (estimate).
- **Two local groupings around an exchange by hash**, instead of a columnsort: 1.4 kB per row instead of 2.4 (estimate). A tail bound on its padding needs a nonlinear hash on shares.
- **Grouping by `coalesce(parent_id, counterparty_id)`** under the strict policy sorts, for 32 GB. Written as a union of the matched and the unmatched rows it plans 114 GB.

What remains of the hybrid night is mostly proportional to its rings of 88 to 120 bits, which `DECIMAL(18,2)` without a declared range implies.
