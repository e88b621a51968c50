# More SQL on shares

## Problem

Two independent sets of 40 reports left four kinds of refusal: `string_agg`, lists, `generate_series`, and an interval join with a further
inequality. Of 78 test queries written to find more refusals, 16 compiled; afterwards 50 did (measured, on the insurers' schema).

| Feature | Choice | Alternative, and why not |
| --- | --- | --- |
| Date and text functions | Expressions over the existing circuits and lookups, tried last | A circuit each is more code. The recipient may evaluate only what the answer determines (I5), and `strftime(d, '%Y')` hides the day |
| `ORDER BY` inside an aggregate | Sort keys as further arguments | A new field needs a case in every visitor and fingerprint |
| `string_agg` | One `BOOL_OR` per value of a small domain: 38 kB on the clinics data. Otherwise row numbers and up to 64 maxima: 6.4 MB (measured) | A scan of concatenations has the longest text in every row |
| An interval and a condition on owner columns | One running total per owner | A copy of the probe rows per owner multiplies the sort |
| An interval in the probe row | Two sweeps, and their difference | Moving the offset to the other side works only for constant offsets |

## What failed

The overlap of two intervals looks like a difference of two sweeps, but only if no interval ends before it starts, which the compiler cannot
know. It still compares all pairs.

DuckDB rewrites `list(x ORDER BY x)` into `list_sort(list(x))` before it binds, so the importer has to restore the order.
