# Circuit forms: gates against levels

## Problem

An AND gate costs one bit per row and party, and a level of AND gates costs one message delay. On the reference
link (1 Gbit/s, 30 ms) one level therefore lasts as long as 30 million gate bits. The same comparison runs on
tens of millions of rows in one place and on 20 rows in another, and the batch has 2,000 levels for its longest
chain. No single adder suits both.

## Options

Counted on the finished circuits, as gates / levels, for 91-bit words (a sum of amounts times exchange rates):

| Circuit | Ripple | Blocked | Shallow |
| --- | --- | --- | --- |
| less than | 91 / 91 | 195 / 9 | 264 / 8 |
| addition | 90 / 90 | 288 / 10 | 551 / 8 |
| zero test of two addends | 180 / 8 | 180 / 8 | 180 / 8 |
| 53 x 53-bit product | 5,565 / 105 | 5,805 / 16 | 6,130 / 14 |

All three are one routine with a block width: the whole word, 4 bits, or 1 bit. Carries ripple inside a block, and
a Sklansky tree joins the blocks. A comparator is the same routine after dead-gate removal, and so is a prefix OR.

Blocks of 4 bits were chosen by arithmetic: a comparator with blocks of b bits has about 2 + 1/b gates per bit and
b + log2(w / b) levels. Going from 1 to 4 saves a quarter of the gates for one level. Going from 4 to 8 saves
another 6% for three levels.

A zero test of an arithmetic value needs no carries at all (`TestSumEqual`). It has twice the gates of a ripple adder
alone, but as many as a ripple adder followed by a zero test, at 8 levels instead of 98. It is used in every form.

In a multiplier, a full adder's sum is an XOR and so has no depth: a column of n bits shrinks by half per level,
not by a third as in a hardware Wallace tree. The column compressor always combines the shallowest bits.

## Choice

`ChooseCircuitForm` looks at the total row count (thresholds are estimates, not tuned on a network):

- **Ripple from 2^22 rows.** For the 91-bit comparison it saves 104 gates and adds 82 levels, which breaks even at
  24 million rows if no latency is hidden. Tasks of different partitions overlap and hide most of it, so the
  threshold is lower than that.
- **Blocked from 2^13 rows.** It costs one or two levels more than the shallow form, and halves an adder.
- **Shallow below that**, where bytes are negligible.

Floating-point circuits and division by a secret never ripple: a ratio would save 11% of its gates and take 1,063
levels instead of 267 (`doubles_on_shares.md`).

## Comparators after fusing sums of products

The table counts gates before the evaluator fused sums of products. A comparison now sends 1.2 bits per key bit in
the blocked form and 1.4 in the shallow form, at the same depths: see `sums_of_products.md`.
