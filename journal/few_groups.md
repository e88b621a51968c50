# Aggregating into few groups

**Problem.** Nearly every report ends in an aggregate with a few groups. Indicators cost 3 words per group and row. The alternative, a radix sort with the general
grouping, cost a compaction and two permutations per measure, and a scan for each minimum.

| Option | Per row | Verdict |
| --- | --- | --- |
| Indicators and dot products | 3 words per group; 1 if a computing party knows the group | Kept: best for two or three groups, or for many pivots with one key |
| Radix sort, prefix sums, compaction of the group ends | 8 indexes per key bit, one more bit for validity, 12 indexes, 4 words per measure | Kept for more than 255 groups |
| Pad each group to a multiple of a chunk, and sum chunks locally | needs each group's count before the sort | Not built |
| Append `chunk - 1` neutral rows per group before a stable sort | 8 indexes per bit of the group's number, 2 words per measure | Chosen: `bucket_aggregate` |

With that many neutral rows after each group, no chunk has input rows of two groups, whatever the counts are. The group's number comes from a lookup table, so NULLs, invalid rows and sparse domains such as
month ends cost no extra key bits. A party that knows the groups sorts in cleartext, and a measure then costs one word.

`explain` at 2.4 billion rows, hybrid, before and after:

| Query | Before, GB | After |
| --- | --- | --- |
| nightly 08, 12 sectors that the office knows | 2.77 | 1.39 |
| nightly 28, rollup by rating | 4.49 | 1.45 |
| nightly 17, 6 secret groups | 3.43 | 2.74 |
| nightly 22 | 10.8 | 9.0 |
| nightly 30 | 41.0 | 37.2 |
| credit 09 | 7.91 | 6.74 |

The guess that nightly 30 is mostly its sort was wrong. Its last aggregate still sends 17.9 GB, of which 11 are the three 92-bit comparisons and two selections of its arguments.

## How many values of a range to list

A declared range of up to 64 values had a domain, so a quarter's 92 days could not be pivots, and `(customer, day)` needed an oblivious index of 547 million rows.

| Planned GB | Up to 64 | Up to 128 | Up to 400 |
| --- | --- | --- | --- |
| Lowest running balance per customer | 3,108 | 401 | 401 |
| Active days per customer | 404 | 8.8 | 8.8 |
| Amounts by sector and day | 189 | 19 | 19 |
| Outliers by the day of a year, on a small table | 13 | 13 | 464 |
| CPU seconds to compile 270 reports one by one | 100 | 101 | 387 |

The limit is now 128. The 270 reports include model-written test queries that were not kept.
