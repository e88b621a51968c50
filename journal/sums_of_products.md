# Sums of products in Boolean circuits

## Problem

In the cost model's breakdown of the nightly batch at 24 million rows, circuits and comparison sorts were about 40% of 13.7 GB. A
comparator of logarithmic depth sent 2.2 to 2.9 bits per key bit, and the ripple comparator's 1 bit needs one round per key bit.

## Idea

In replicated sharing a sum of products needs one resharing, whatever its length. That holds in GF(2) too. When it schedules a
circuit, the evaluator finds AND gates that reach the outputs only through one XOR tree, and reshares their sum in the round of the
deepest. Depth never grows, and circuit authors need do nothing.

A comparator can be written to exploit this. Within a block, the highest differing position decides: with E(j) the prefix equality,
`less` is the XOR of (E(j) xor E(j+1)) and y(j), which is one sum. Only the prefix equalities cost a bit each.

## Numbers

Bits per party and comparison for 106-bit keys, counted on the schedules:

| | Shallow, 8 levels | Blocked, 9 levels |
| --- | --- | --- |
| One bit per gate | 309 | 229 |
| Fusion and the new comparator | 152 | 127 |

Measured on a sort of 30,000 rows by a 91-bit key: 1,449 bytes per row and 224 rounds before, 932 and 193 after. Fusion alone,
with the old comparator, cut the declared bytes of the batch's largest sort by 11% and those of its other circuits by 5 to 6%. With
the new comparator that sort fell by 43%.

## Rejected

- Blocks of 8 bits everywhere. They send about 10% less and take 3 more rounds per comparison, and a sort has about 20 dependent
  passes. Only sorts of many partitions use them (`full_scale_protocol_bytes.md`).
- The same block form in a full adder adds gates, because the adder also needs the prefixes from the low end of each block.
