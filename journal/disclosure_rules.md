# Disclosure rules

## Problem

The sample reports protect customers with `HAVING COUNT(DISTINCT counterparty_id) >= 3`, but only because their author wrote it. An owner could not require it of every query.

## Options

| Option | Verdict |
| --- | --- |
| Refuse a query that lacks such a `HAVING` | It would have to recognize every phrasing, and dominance is hard to write |
| Rewrite DuckDB's syntax tree | Readable output, but it needs name resolution through CTEs and `SELECT *` |
| A new secret operator | A second implementation of grouping, with no reference |
| Rewrite the imported plan, and print that as SQL | Chosen. Every later pass applies, and the printed SQL is a reference. It is hard to read |

The rewrite removes violating groups by an anti join, instead of keeping compliant ones by a semi join, so a row to which the table contributes nothing stays. Counting per group alone
would miss `sum(CASE WHEN customer = 'X' THEN amount END)`, so each call is counted too. A union's other branches supply NULL as the contributor; otherwise constant rows would count as customers.

## Result

With `min_count = 5` and `max_percent = 60` on `loans.counterparty_id`, hybrid policy, 12,000 rows and seed 5: 22 of the 27 nightly reports that read `loans` are rewritten, and each equals DuckDB on its
rewritten SQL. Five are refused: q04 (`min`), q21 (`EXISTS`), q23 (grouped by parent), q27 (quantiles) and q28 (`ROLLUP`). The added cost at scale was not measured.
