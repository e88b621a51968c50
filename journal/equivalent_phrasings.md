# One plan for equivalent phrasings

**Problem.** Eleven model-written reports in several phrasings differed by at most 1.4 times, which suggested that phrasing hardly mattered. That sample was too small.
`benchmarks/phrasings.py` applies 20 mechanical rewrites to 180 reports: 155 of 1,286 phrasings planned over 1.25 times their report's cheapest, 52 over 10 times, the worst
19,700 times, and 10 were refused. Of 77 further model-written phrasings, 31 were above 1.25. All figures are `explain`'s at 2.4 billion rows, hybrid, with default sizes.

FROM order, `ON` against `WHERE`, CTEs, `HAVING` and `IN` against `EXISTS` were already equal or nearly so. The large ratios came from where a query groups and filters.

## Options

| Option | Result |
| --- | --- |
| More alternatives in the search | Not built. Omitting an inner aggregate was such an alternative already, but ran after the error guards, which hid its pattern: nightly 21 in two levels cost 43 times as much |
| Normalize before joins are ordered, and let the search undo a step | Chosen. 5 of 1,286 and 11 of 77 remain above 1.25, the worst at 2.0 and 3.3; one is refused. Under the strict policy, 1 of 516 is, at 1.4 |

## What each change gains

Each pass was disabled alone in one build.

| Pass | Query | Without | With, GB |
| --- | --- | --- | --- |
| `aggregate_distinct_partitions` | nightly 01 and 22 as `DISTINCT` windows | 188; 45.8 | 0.00; 6.8 |
| `hoist_call_filters` | nightly 14 and systemic 04 with `FILTER` | 9.7; 38.7 | 2.5; 2.7 |
| `simplify_joins` | that systemic 04, which repeats a subquery; an unused left join; prudential 06 | 38.7; 1.9; 5.9 | 2.7; 0.00; 3.1 |
| `select_extremes` | the latest month by `LIMIT 1`; by `DENSE_RANK` | 15.5; 274 | 1.1; 1.1 |
| `simplify_calls` | systemic 24 with `MAX(name)`; a pivot by `MAX(CASE)`; `COUNT(*) FILTER > 0` | 21.0; 5.7; 1.2 | 4.7; 2.2; 0.3 |
| `merge_aggregates` | nightly 21 and 25 in two levels | 210; 53 | 4.8; 8.6 |
| `group_before_lookups` | `COUNT(DISTINCT (bank_id, loan_id))` by rating; a `LAG` per loan after a left join | 1,359; 226 | 0.5; 0.5 |
| `limit_at_owners` | the 10 largest loans; the 20 largest with names | 8.5; 13.5 | 0.00; 0.9 |

These compare the builds before and after one change:

| Change | Query | Before | After, GB |
| --- | --- | --- | --- |
| Complete the order of an owner's window, so that its rows can lie on an index | that `COUNT(DISTINCT)` | 60.6 | 0.55 |
| Compare after a lookup in few rows, not with each of them | borrowers above a share of their sector | 7.7 | 5.2 |
| Count the rows of an uncorrelated `EXISTS` | any large loan to a weak borrower | 34 | 0.3 |
| Drop the sort that a search never used; the check of a cached index kept it alive | the 20 largest loans with names | 7.1 | 0.9 |

## What went wrong

- Equal answers on generated data do not prove equivalence. On two reports, a rewrite dropped a group that only the data made dependent, and showed ratios that no compiler could close. They are excluded.
- Folding `sum(days) < -1000000` to FALSE moved an empty filter to the scan, and suppressed an overflow that DuckDB reports. Only TRUE is folded now.
- Owners first broke the ties of a `LIMIT` in another order than the parties, so the answer could depend on who owns a row. The pass now writes one complete order into both.
- One answer differed from DuckDB's: `NOT EXISTS` with `<>` and `<`. DuckDB's optimizer was wrong; without it the answers are equal.
