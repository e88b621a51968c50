# Runs of equal keys

## Problem

A lookup by a [secondary key](secondary_keys.md) sent 600 to 800 bytes per row for 170 bits of columns. Rows went to the partition of the hash of all their columns, so
each row was a group of its own there and crossed the exchange, whose padding is threefold at 5,000 partitions. Grouping by customer and day, and then by customer, had the same cause.

## Options

| Layout | Verdict |
| --- | --- |
| The partition of the key's hash | Needs a bound on the rows per key. Chosen where a date's range gives one: the series index |
| Dense ranges of the owner's sorted rows | No padding, but a global numbering at the owner, and no bound on the keys of a partition. Not built |
| The partition of the hash of the key and a run number | Chosen for lookups. It needs only a window at the owner, and the runs are an ordinary layout |

Longer runs cross the exchange less often and pad more. By the estimates, 8 and 16 rows cost the same; four times larger partitions then favor 16, with 10% padding instead of 5%.
The owner pays for a `row_number` per key, whose time was not measured at full scale. A relation has one order, so a second key of the same rows keeps the old price.

## What each change gained

Planned GB at 2.4 billion rows, hybrid, default sizes. Reports without a number use extrapolated manifests.

| Change | Report | Before | After |
| --- | --- | --- | --- |
| Runs | payments 21, two lookups per transfer | 1,374 | 718 |
| | payments 24 | 1,777 | 1,241 |
| | insurance 25 | 850 | 724 |
| | Loans after a default at another bank | 982 | 242 |
| | systemic 25, approved sizes | 14.7 | 16.5 |
| Series index | The largest daily total per customer | 964 | 498 |
| | The least running total per customer | 3,108 | 762 |
| | Active days per customer | 404 | 268 |
| Larger targets for thousands of source partitions | payments 21 | 686 | 596 |
| A key list sends only its filtered keys across partitions | payments 21, approved sizes | 67 | 53 |
| A join reorders the columns of its inputs' composite keys | commercial 22, strict | about 4,300 | 855 |
| | commercial 22 | 373 | 189 |
| A window sorts by its key's number | The previous bank of each account's customer | 188 | 93 |
| `ASOF` as one window without tie-breakers | Transfers above the last month-end balance | 9,448 | 2,923 |
| The key of a full join keeps its index | Deposits and credit per customer, by sector | 106 | 16 |
| An aggregate carries columns that the office's columns determine | Exposure per bank, group and the bank's capital | 32 | 12 |

The series index was measured on 92 days. Ranges of up to 128 days have since become pivots, which cost less still.

Runs lost in systemic 25, whose later operators pay for every padded row. The search now tries both layouts when their estimates are within a factor of two.
