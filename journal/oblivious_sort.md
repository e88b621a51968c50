# Oblivious sort: passes, pivots and radix digits

## Problem

After a shuffle, comparisons may be opened, so any comparison sort works. But each dependent comparison takes about 10 rounds, and
the batch has 2,000 rounds for a chain with about three sorts. Plain quicksort of 30,000 rows has a depth of about 35 comparisons
(estimate), and most of its last passes are nearly empty.

## Options

- **Several pivots per pass** cut passes but waste comparisons: 1.4 comparisons per bit of information with one random pivot, 1.9
  with three, 2.8 with seven (arithmetic).
- **A sorted sample** of sqrt(n) rows costs one pass of n / 2 comparisons, and then supplies near-median pivots for log2(n) / 2
  passes. With a limit it supplies a pivot two standard deviations above the limit's quantile.
- **All pairs** finish a segment in one pass.
- **Radix sort** needs no comparisons and has a fixed cost per key bit. Digits of 1, 2 and 3 bits cost 9, 7.5 and 9 row indexes per
  bit (arithmetic), so digits have 2 bits.

## Choice

One rule combines the first three. A pass has a budget of comparisons: as many bytes as its rounds are worth, or half the rows. The
budget divided by the unfinished rows is the number of pivots. Large sorts therefore use one sampled pivot until most rows are
finished, and small sorts and the last passes use many pivots or all pairs. The builder takes the radix sort if its bytes and rounds
weigh less; at 30,000 rows that is up to a key of between 30 and 40 bits.

A round is valued at 256 KiB. It lasts as long as 22 MB on the six links, but many operations share it. This constant is a guess and
has not been tuned on shaped links.

Measured with the in-process harness, one run each, including one use of the permutation on one bit:

| Rows | Key bits | Limit | Bytes per row (declared) | Rounds (declared) |
| --- | --- | --- | --- | --- |
| 100 | 91 | | 2,667 (2,667) | 14 (14) |
| 1,000 | 91 | | 3,019 (3,196) | 24 (24) |
| 4,000 | 91 | | 1,684 (1,843) | 53 (45) |
| 30,000 | 91 | | 932 (970) | 193 (220) |
| 30,000 | 91 | 100 | 166 (199) | 42 (43) |
| 1,000,000 | 91 | 100 | 134 (135) | 53 (45) |
| 20 x 30,000 | 64 | | 604 (701) | 234 (225) |
| 30,000 | 10, radix | | 147 (147) | 45 (45) |
| 30,000 | 30, radix | | 450 (450) | 135 (135) |

## Short keys and one-hot digits

Under the strict policy, sorts were 149 of the nightly batch's 398 GB (cost model, 2.4 billion rows). The two oblivious indexes alone
took 105 GB: about 20 comparisons per row of a 93-bit fingerprint and an 18-bit row index, at 1.1 bits per key bit and party.

**Short keys** (`secure/equality_grouping.h`). A grouping needs equal keys to be adjacent, not a total order. With 54 bits, pairs of
keys collide in about one full-scale index in 4,000, but triples with probability below 2^-50. A run of two keys is separated by one
stable sort by a parity bit. Neighbors are compared on the high bits before that sort and on the short key after it, so the equality
tests cost what they did before. The bound on triples needs a fully random matrix; the fingerprint's Toeplitz matrix bounds only pairs.

**One-hot digits** (`mpc/circuits/digit_comparison.h`). A key takes part in about 20 comparisons, so work per key is cheap. If each
d-bit digit is encoded one-hot, for 2^d - d - 1 bits, "equal" and "less" of two digits are sums of products. A ripple over the digits
then sends 2 bits per digit. With the encoding spread over 20 comparisons, d = 3, 4 and 5 send 0.73, 0.64 and 0.66 bits per key bit
(arithmetic), so d is 4.

Measured on one partition of 140,000 rows with 93-bit keys, including the group ends; three runs on a loaded machine, and CPU time for
all three parties:

| | Bytes per row (declared) | Rounds | CPU seconds |
| --- | --- | --- | --- |
| Neither | 1,087 (1,213) | 262 | 0.9 to 1.3 |
| Short keys alone | 754 (830) | 274 | 0.7 to 1.0 |
| One-hot digits alone | 799 (868) | 241 | 3.1 to 3.3 |
| Both | 562 (604) | 230 | 2.1 |

One partition uses blocks of digits. The full-scale indexes use the ripple, and are declared at about 400 bytes per row for the sort.
In the cost model, the strict batch fell from 398 to 318 GB, its busiest link from 62.5 to 49.1 GB, and its rounds rose from 1,691 to
1,819. The hybrid batch, which sorts little, fell from 184.5 to 183.6 GB.

The digits cost CPU time, because four times as many planes are gathered and transposed for each pass. Reading each row's limbs at
once, with prefetching, reduced "both" from between 2.5 and 3.0 s. At full scale the two indexes take about 500 core-seconds per party
instead of 270 (extrapolated), and about 80 s less on the links. Small sorts gain nothing from that trade, and do not encode. Nor do
partitions whose encoded keys would exceed 128 MiB.

Tried or estimated, and rejected:

- The ripple in every sort of 64 or more partitions saved 0.8 GB more, but took the strict batch to 1,988 rounds and the hybrid batch
  from 1,337 to 1,442. A round beyond the blocked comparator's must now save 8 MiB.
- Other partition sizes, in the model with all else equal: a quarter, a half and twice the default gave 352, 332 and 320 GB against
  325, and the last 2,018 rounds. Padding outweighs the logarithm.
- Fewer comparisons. The sorter makes 18.5 per row at 140,000 rows, 1.08 log2(n), against a bound of 15.7. A quarter of the pass budget
  saves 0.1 and adds two passes. The cost model declares 20.9, so it overstates large sorts by about 10%.
- A tie-breaker of (part, rank among the part's rows with that short key) would save about 14 of 72 bits (estimate). But two keys of
  one part can collide, so the rank has no small bound that holds for all data, and a tie would make the opened order non-uniform (I4).
- Up to four keys per run would shorten the key by 12 bits, but each further key needs a copy of the run's first key and another
  equality test, which cost as much as about 23 key bits (estimate).
- Deriving a composite index from the oblivious index of its prefix (`secure/composite_grouping.h`) would replace an 18 GB sort by
  about 9 GB of placements, a derived index and the larger padding of partitions by a prefix. The estimated gain is at most 6 GB.
  It was built later, and gained 8.5 GB (`derived_indexes.md`).

## What went wrong

- The radix sort was expected to win up to about 10 key bits. With 2-bit digits and two-party shares between its steps it won at 64
  bits, until the comparator became cheaper (`sums_of_products.md`).
- A circuit on fewer than 32,768 rows first sent in one direction of the ring only, so a single-partition sort left three links idle
  (0.1% of its bytes on one of them). Circuits of 4,096 rows or more now split into an even number of blocks that alternate
  direction (16%).
- One top-100 run fell 31% below its declared bytes, because the size of the first cut varies widely. The test now compares the mean
  of eight runs, within 25%.
