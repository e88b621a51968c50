# Many-to-many joins whose pairs are needed

Two of [40 independent reports](independent_checks.md) joined 9,728 padded contracts with themselves by meter, and aggregated an expression of both
sides, such as the days of overlap. No aggregate can move below such a join, so it was a nested loop of 95 million pairs, and was refused.
A meter has few contracts, but no public fact says so.

| Option | Output rows | Drawback |
| --- | --- | --- |
| Raise the nested loop's limit | 95 million | Quadratic, and one task must hold the pairs |
| Open the number of pairs, and expand to it | The true count | Reveals a value that depends on the data |
| A declared bound on the rows per key | Bound times 9,728 | The query does not run until every organization accepts a new federation file |
| Number each key's rows by a sort, and do 32 lookups | 311,296 | A key with more rows fails the query |

The last was built, for joins that the nested loop would refuse. A 33rd lookup detects a matched key above the limit, and the recipient
alone learns of it, as with `string_agg`. The cost model gives 410 MB and 466 rounds for the report on overlaps, and 4.3 GB and 531 rounds for
the one that compares two names in each pair. The other options were not built; their row counts are calculated.

The limit is fixed, so a query pays for 32 rows per key even if no key has more than 3, and a join on a hot key now fails after it has run, where it was refused before.
A declared bound would improve both.
