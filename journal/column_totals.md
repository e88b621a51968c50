# Rings sized by a column's total

## Problem

A sum's ring held the rows times the largest value: about 91 bits for a `DECIMAL(18,2)` at 2.4 billion rows. Real totals are far smaller.

## Options

Planned bytes of the example night, hybrid, from extrapolated manifests, with each bound assumed for every owner and column.

| Bound on an owner's total, unscaled | Bytes | One row can exceed it |
| --- | --- | --- |
| None | 188.8 GB | |
| 2^16 times the largest value, before sums were traced through `TRY` | 185.5 GB | No |
| 2^64 | 172.7 GB | No |
| 2^56 | 163.0 GB | In a `DECIMAL(18,2)` |
| 2^48 | 153.3 GB | Yes, and so can a real bank's total |

The first try gained little, because `amount * eur_rate` is evaluated under `TRY` and was clamped to its type.

## Choice

One bit per column: the total is at most 16 times the type's maximum, or 2^56 if that is more. The lower bounds save more, but a single value could then change a manifest under the
default `size_disclosure`. At `ca3a6b4` the bit alone takes the example from 164.8 GB to 155.5 GB. It costs one floating-point addition per value in `snapshot add`, which was not timed.

The bit must stay false once it was false. The first version took a manifest without any true bit for one of release 0.1.0, so the bits returned the night after `--hide-small-totals`. The log's format now tells the two apart.
