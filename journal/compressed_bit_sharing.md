# Sharing a bit in a wide ring for 16 bits

All figures are planned GB at full size under the hybrid policy, from `bb0c2d57` and its successors. Tests hold planned bytes to measured ones; no night was run for this entry.

## Problem

The register night is bound by its busiest link, 88 GB from the office, where the mean is 82. By operation:

| Operation | `register` | `supervision` | `stability` | `conduct` |
| --- | --- | --- | --- | --- |
| Inputs, on the owners' own links | 84 | 85 | 74 | 103 |
| Applying permutations | 125 | 238 | 259 | 235 |
| Replicating permuted values | 49 | 80 | 75 | 87 |
| Placements, and the office's supplied permutations | 52 | 55 | 68 | 62 |
| Arithmetic to Boolean, with its adder or comparator | 56 | 109 | 109 | 145 |
| Other circuits | 82 | 109 | 188 | 230 |
| Total, with smaller items | 577 | 859 | 936 | 1,091 |

Of the register's other bytes, 72 GB moved single bits as words of about 60 bits: indicators of groups, presence bits of matrices, and masks. 26 GB of those left the office, and made its links the busiest.

## Design

A bit shared modulo 2^k is also shared over the integers, except where its mask is 2^k - 1. The helper knows those rows, and the receiver must not. One key per block of 32 to 128 rows lets the helper
reconstruct its addend in all other blocks, and it gets the rare blocks in full. That is a punctured pseudorandom function with a tree of one level (`mpc/protocols/bit_sharing.h`). It costs 16 bits per row for 500,000 rows, and about 25 for 10,000,
where the padding of the rare blocks weighs.

A product needs no replicated bit. Each pair of parties knows one component of the other factor, so three independent two-party sharings of the bit suffice: 48 bits instead of 3 words.
[An earlier entry](full_scale_protocol_bytes.md) found no replication in fewer than 3 words; it asked for more than products need.

## Each change

Total / busiest link. Each row includes the previous ones.

| Change | `register` | `supervision` | `stability` | `conduct` |
| --- | --- | --- | --- | --- |
| Before | 577 / 88.3 | 859 / 129.7 | 936 / 149.6 | 1,091 / 169.4 |
| Compressed bits | 542 / 77.2 | 833 / 125.6 | 912 / 145.6 | 1,042 / 161.8 |

Of the register's 35 GB from compressed bits, the office's indicators gave 15.8, conversions with the pairwise form 15.6, and masks 3.4.

## Tried on paper

| Idea | Why not |
| --- | --- |
| A distributed point function per row | With 128-bit seeds for two parties, it is no shorter than 16 words |
| A binary tree of keys | 11 bits instead of 16, for a key derivation per two rows |
| Masks that never wrap | The receiver's residue then depends on the bit |
| Permuting one seed per row instead of 26 masked columns | The owner knows the seeds, and with one party would learn the permutation |
| Two gathers instead of appended zeros in a key transfer | 442 instead of 544 million words, but the result has three addends, whose reduction costs the difference |
| A carry chain on split or two-party shares | Every variant costs today's 4 bits per bit from replicated shares, and 5 from two-party shares |
| Radix passes within blocks of 8,192 rows | 15% of the bucket sorts, after their neutral rows |
| Two-party shares across an exchange | 12 GB of the register, but a lost share could not be repaired |
