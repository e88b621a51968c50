# Division on shares

## Problem

Two divisions occur in the reports, and both must be exact. `ROUND(SUM(...), 2)` divides by a constant on up to
millions of rows, when it is a sort key or feeds another aggregate. Ratios divide by a secret on few rows, at the
end of the longest chain. All figures are gates / levels, counted on the finished circuits, unless marked as estimates.

## By a constant

| Option, rounding a 91-bit sum by 10^6 | Cost |
| --- | --- |
| Multiply by a 92-bit reciprocal, all partial products (estimate) | 2,800 / 14 |
| Non-restoring, one quotient bit per step (estimate) | 1,000 / 1,000 |
| Weighted bits, shallow adder | 1,890 / 12 |
| Weighted bits, ripple adder | 1,438 / 93 |
| Remainder first, then exact division | 767 / 111 |

*Weighted bits* adds ceil(2^(i + g) / d) for each dividend bit i. With g = log2(d) + log2(91) guard bits, the
rounding errors together stay below 1 / d, so no correction step is needed. The sign bit and the rounding offset are
two more weights, which makes every rounding mode cost the same. The cost is still quadratic: 2,106 gates at 110 bits.

It was the first version for all forms. *Remainder first* replaced it in the ripple form, because the cost is
linear in the width: 935 gates at 110 bits, a gain of 47% at 91 bits and 56% at 110. It sums the residues
2^i mod d into a short word, reduces that, subtracts the remainder, and divides exactly from the lowest bit
up. It cannot be made shallow, so the other forms keep weighted bits. So do quotients shorter than twice the
divisor, where the fixed cost of the reduction cancels the gain.

Rejected without building: multiplying by the reciprocal on arithmetic shares. The product is local, but it doubles
the ring of every upstream sum and permutation.

## By a secret

| Option, 53-bit significands, 55 quotient bits | Shallow | Blocked | Ripple |
| --- | --- | --- | --- |
| Restoring division | 18,456 / 385 | 11,666 / 467 | 5,777 / 2,969 |
| Goldschmidt with an exact correction | 16,576 / 66 | 15,191 / 84 | 14,443 / 315 |

Restoring division alone exceeds the budget of 300 levels for a whole ratio, and with shallow adders it is not even
smaller. Goldschmidt's iteration is used everywhere: a table gives 8 or 9 bits of the reciprocal, and three
iterations follow, each with two independent products. Every step rounds down, so all words are unsigned and the
estimate is the quotient or one less. The low bits of the remainder decide, and give the sticky bit.

The square root is the restoring algorithm (9,664 / 356 as a whole binary64 operation). A recursive Newton version
was estimated at 330 levels, too little gain for its code.
