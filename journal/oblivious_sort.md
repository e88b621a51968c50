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

## What went wrong

- The radix sort was expected to win up to about 10 key bits. With 2-bit digits and two-party shares between its steps it won at 64
  bits, until the comparator became cheaper (`sums_of_products.md`).
- A circuit on fewer than 32,768 rows first sent in one direction of the ring only, so a single-partition sort left three links idle
  (0.1% of its bytes on one of them). Circuits of 4,096 rows or more now split into an even number of blocks that alternate
  direction (16%).
- One top-100 run fell 31% below its declared bytes, because the size of the first cut varies widely. The test now compares the mean
  of eight runs, within 25%.
