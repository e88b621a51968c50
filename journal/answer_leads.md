# Leads on wrong answers

Suspected faults that no test had reached. Each was tried by a model on real nodes, unless it names the differential tester.

| Lead | Attempt | Result |
| --- | --- | --- |
| One query from seed 600000 exceeded an owner's spill limit | The tester of `50368e1`, from that seed on | It is query 13 of seed 600555, and `c6e175e` fails it too: a correlated `ALL` over a limited `EXCEPT` of 140,000 rows at one owner spills 1 GiB. The current code answers it. Its SQL differs in that the subquery of the `EXISTS` is materialized |
| The bound error of seed 403385 | The testers of `50368e1` and of the parent of `60d4d58` | Not reproduced. The message and the row count are those of the previous lead, but nothing shows that the cause is |
| DuckDB's `top_n` returns wrong rows | 12 queries with three limits each on 600,000 rows: plain, above a left join and above a limit, with runs of NULL, NaN and infinite dates | All equal to DuckDB without that optimizer |
| The capacity of selection by rank is unproven for stratified samples | 8 quantile queries on 730,000 rows that are sorted, periodic in 64, nearly constant or nearly all NULL | All exact, with no rerun. The bound is still unproven |
| One compiler planned 5% more bytes in one run | The example's night and 39 other queries, planned six times with different allocator settings | One plan hash |
| A cached index is stale after a compaction or with other workers | 8 joins whose keys come from ties, `LIMIT`, `mode` or `lag`: before and after a compaction, and with 2, 1 and 3 workers | Equal answers, with the cache imported each time |
| Expansion joins within partitions | Inner, left and full joins of 120,000 and 60,000 rows with NULL keys | All exact |
| The counting adders from 2^23 rows | Four secret counts of 9,000,001 rows, from one row to nearly all | All exact |
