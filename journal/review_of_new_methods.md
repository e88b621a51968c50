# Faults that a reading of the new methods and rewrites found

The differential tester had passed on this code. A model that wrote none of it read the protocols, operators and passes added since `27c12d3`, and ran about 140 queries
aimed at its suspicions, with NULLs, infinite dates, forced methods and random decisions.

| Fault | Why the tests missed it | Change |
| --- | --- | --- |
| A threshold on `percent_rank`, `cume_dist` or `ntile` selected other rows if its order was descending, nullable or had several keys. The search in sorted runs assumed the one ascending key of a quantile | `compare_with_quantiles` builds such windows only from 2^19 rows on, and the method's tests used only quantiles | The method requires one ascending key |
| `GROUP BY` of two unique columns, known to two computing parties, returned one group. Each column turned the other into a measure | No data set had two such tables | Only the first party's columns determine the others |
| `round(sum(exposure * rate * probability), 2)` gave 7,500 for 6,000. Two rows' operands were paired by a test of their sum, in which 1e10 absorbs 1e-7 | The operands in the tests had similar magnitudes | The extremes of the product must agree too. Both tests fail only if the product also overflows or underflows |
| An owner's error empties partitions, a selection by rank then overflows the others, and the overflow becomes public (I6). Shown with the inputs that an owner supplies after an error | Errors and misses were tested separately | An owner's error suppresses the overflow |
| An owner's `mad` of a `DECIMAL(18)` above 2^53 was wrong in its last digit, because widening it changed the interpolation | No test had such values | The distances are clamped to the argument's type |
| `mode` on shares counted NaNs as one value, and DuckDB counts each separately | No test had repeated NaNs | The frequency of NaN is at most 1 |

Two alternatives were rejected. A sum of the products would pair operands with one measure instead of two, but a lower join may factor that sum and change its rounding.
Letting every error suppress an overflow is simpler, but an overflow leaves arbitrary values, whose errors on shares would then replace the rerun.

Three of the faults join two features that were each tested alone. A method should check every field of its operator that it does not implement.

DuckDB 1.5.1 is no oracle for an `ASOF` join with NULLs in the inequality: an inner join of 300 left rows, 27 of them NULL, returned all 300.
