# DOUBLE arithmetic on shares

`doubles_on_arithmetic_shares.md` describes what replaced most of these circuits.

## Problem

DuckDB evaluates `CAST(a / b AS DECIMAL(18,6))` on DECIMALs in binary64. The exact quotient, rounded once, differs
from that near ties, and answers must be equal (I9). DuckDB 1.5.1's source shows more roundings than expected:

- A DECIMAL above 2^53 becomes `double(integer part) + double(fraction digits) / 10^scale`.
- A HUGEINT becomes `double(lower) + double(upper) * 2^64`, or `-double(~lower) - 1` if the upper half is -1. The
  conversion is therefore not symmetric in the sign.
- A DOUBLE becomes a DECIMAL by a rounded multiplication with 10^scale, then rounding half away from zero. It becomes
  an integer by rounding half to even.
- AVG divides in x87 long double and rounds again to double, except for arguments of at most 16 bits.

The circuits repeat each of these steps, with the significand width as a parameter. Tests compare them with DuckDB
bit for bit.

## Options

Gates / levels in the shallow form, counted on the finished circuits, for a ratio of two signed 100-bit DECIMALs:

| Option | Cost |
| --- | --- |
| One circuit per operation, with binary64 words between them | 38,945 / 273 |
| One circuit per DOUBLE subexpression, with unpacked intermediate values | 35,821 / 218 |

An unpacked value carries public bounds on its exponent. A value that comes from an integer cannot overflow or be
subnormal, so those steps fold away; a packed word loses that knowledge. The second option was chosen. Its price is
that two ratios with a common denominator each convert it (about 8,500 gates), which is negligible on few rows.

Two smaller measures are part of both figures. The halves of a HUGEINT are rounded in place, under a mask from a
prefix OR, instead of being normalized and added as floats. The two terms of a DECIMAL share one sign wire, so the
adder needs no normalization after cancellation.

Other operations, from binary64 words to a binary64 word:

| Operation | Cost |
| --- | --- |
| add | 4,159 / 81 |
| multiply | 8,651 / 57 |
| divide | 19,028 / 108 |
| exp | 20,925 / 138 |
| ln | 72,494 / 280 |
| pow | 101,668 / 414 |

AVG of a 100-bit sum, cast to DECIMAL, costs 25,751 / 155.

The figures in this file predate the carry-out circuit at the end of `circuit_forms.md`, which changes those of the ratio by less than 1%.

## Known differences from DuckDB

- `ln`, `log`, `exp`, `cbrt`, `pow`, `sin`, `cos` and `tan` work with 64-bit significands and round once. The last bit may differ from the C library's.
- DuckDB checks a DOUBLE against an integer type's maximum before rounding, so `127.6::DOUBLE::TINYINT` wraps to
  -128. On shares it is an out-of-range error.
- AVG follows DuckDB on x86-64. Where long double has another width, DuckDB's own last bit differs.
