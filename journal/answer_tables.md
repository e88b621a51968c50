# Answers as tables

A dashboard needs one report over many nights. `tercet.answer` returned one batch's answer, in one fixed form of statement, and no catalog listed it.
Options without a figure were reasoned about, not built.

## Where a query runs

| Option | Consequence |
| --- | --- |
| A DuckDB file that each release appends to | The fastest scans. A second copy of the answers, which purges, standbys and restored disks must all keep equal |
| Parquet files, and a child with access to their directory | The same second copy, and only DuckDB's path check keeps users' SQL from the coordinator's keys |
| **A child without file access, which is sent the answers that the query names** | No new stored state. Rows come from the function behind `tercet fetch`, so its authorization and repair apply. Each query loads its answers again |

The syntax tree is checked against allow-lists too: the functions that reports may use, and only `answers.NAME` or a CTE as a table.

## Loading

The cost follows the answers loaded, so a first child evaluates the conjuncts on `business_date` against the list of dates. It pushes them only through inner joins and the left side of a left join.
A unit test showed that DuckDB parses `current_date` as a column, which disabled this for the commonest filter. The keyword now becomes a macro call with one value per statement.

A report of 60,000 rows and four columns, two of them `DECIMAL`s, with 30 dates. Wall times through psycopg, on 32 cores under a load of about 60:

| `count(*), sum(amount)` of | At first, one run | With DECIMALs parsed as HUGEINTs, three runs |
| --- | --- | --- |
| No date | 0.3 s | 0.2, 0.3 and 0.9 s |
| One date | 2.5 s | 0.5, 0.6 and 1.8 s |
| 30 dates | Over the limit of 60 s | 6.9, 7.0 and 14.4 s |

We had guessed a microsecond per value. DuckDB's cast from text to `DECIMAL(38,0)` took 15 µs of CPU time, and 0.4 µs by way of `HUGEINT`. Public tables load through the same function.
All columns of a selected answer are still loaded, as text. DuckDB's appender and a projection are the next steps.

## What a table holds

| Question | Rejected | Chosen |
| --- | --- | --- |
| A report's identity | The query's ID: each edit would start a new table | Its name |
| Whose batches | All for this recipient: any member could submit `SELECT 0` under a report's name, which needs no approval | Those that the recipient has submitted |
| A batch without a date | The inputs' date, which can be mixed, or the day of acceptance | No table |
| A rerun | All runs: a sum by date would count twice | The last released one |
| A purged rerun | The earlier answer returns, although it was corrected | The date has no rows |
| Changed columns | Their union, with a common type: a catalog query would read every answer, and `DOUBLE` would round | The latest date's. A value without an exact conversion is an error only when it is read |
| A report's own `business_date` | It wins, so that a filter means something else in each table | It is renamed |

`pg_table_is_visible` is false for these tables, or SQLAlchemy would query them without their schema. For psql it is true, so that a bare `\dt` lists them, with the schema.
