# Scalar expressions on shares

## Problem

DuckDB has hundreds of scalar functions, and each dedicated circuit is code to write and to keep equal to DuckDB.
Also, nearly every sum is preceded by "zero the value where the row is invalid or NULL", which costs one ring
element per row and party, as much as a whole ripple comparison of the same width.

## Lookup tables for small domains

If all inputs of a subexpression have public domains, DuckDB evaluates it on every combination (at most 4,096), and the
circuit is a table. Every function then works, errors included: failing combinations are isolated by bisection and
become a second table. Constant folding is the case of one combination.

Using a table wherever possible would be wrong for cost. A sum of two indicators is free on arithmetic shares, and as a table it
needs two conversions. A conjunction as a table hides its terms (see below). So logic, comparisons and
linear arithmetic always use their dedicated forms, which also fold constants without a call to DuckDB.

Group indicators compare one column with many constants. Gates per row for 256 codes, by arithmetic:

| Option | One constant | All constants |
| --- | --- | --- |
| One equality test each | 7 | 1,792 |
| One full decoder | 247 | 247 |
| Shared decoders of the two halves, then one gate each | 23 | 278 |

The third was chosen, because the builder does not know how many constants will follow.

## Conditions as sets of terms

A condition is a set of one-plane values, and each value records the terms without which it is zero. `Mask` multiplies
only by the missing terms. A product inherits the terms of both factors, and a sum the common ones. `x > 0` inherits
those of `x`.

A bit that implies other terms could be listed alone, or together with them. Listed alone, a value masked by it is
masked again by each implied term: one ring element. Listed together, the conjunction costs one needless gate per term.
The second was chosen. A table of implications in the program builder would avoid both, but would put SQL's bookkeeping into `mpc/`.

## What the differential test found

The test evaluates SQL text on shares and in DuckDB, row by row, with arbitrary encodings in NULL rows. Two assumptions
were wrong. `round(x, -10)` on a DECIMAL(12,2) is 0 in DuckDB even if `x` is NULL. `date_diff('quarter', ...)` truncates toward zero
in years before 0. Both now follow DuckDB.
