# Sizes from approved queries

## Problem

A filtered relation was padded to its table. At 2.4 billion rows, `payments` 24 planned 32.8 TB, although its filter and pre-aggregation leave 12 million rows.

All bytes here are planned by `explain`. The manifests and the statistics were measured at 2.4 and 24 million rows, and extrapolated to 2.4 billion.

## What names a bound

| Option | Outcome |
| --- | --- |
| The fingerprint of each shared relation of the final plan | Not built. The plan depends on the bounds, so owners would measure in several rounds, and every other join order would lose them |
| Statistics of single tables | Not built. They miss filters behind an owner's own joins, such as `payments` 13 and `insurance` 29 |
| A signature of sources, conjuncts and key expressions | Chosen. Any plan node with that signature gets the bound in its dependency graph, so no pass or operator had to change |

The first signature omitted the conjuncts of an inner join's right input, so a filtered join's bound applied to the unfiltered one. The differential tester found that in 1 of
2,000 queries, as a partition overflow: it uses exact counts as bounds, and 20 queries share them.

## What each step gained

Sums of queries planned alone, hybrid, before the work on ratios, joins and windows.

| Step | `payments` | `insurance` | `credit` |
| --- | --- | --- | --- |
| Manifests only | 68.3 TB | 1,224 TB | 1,001 GB |
| Published bounds and own key lists, alone | 24.1 TB | 76.1 TB | 993 GB |
| Compaction between operators and `defer_filters`, alone | 60.5 TB | 907 TB | 850 GB |
| Both | 15.9 TB | 33.5 TB | 649 GB |

Bounds alone did nothing for the bank night, against my guess. Its filters keep nearly every key, and the one small side, a filtered register, stays on the hybrid index of unfiltered keys.
Its bound pays only through a compaction after the join: `insurance` 30 went from 1,445 GB to 141 GB with both. A compaction gives up the index and the constant columns, so it is a decision of the plan search.

`match_owner_extremes` alone took `credit` 5 from 66.6 GB to 16.0 GB, under both settings.

Whole batches at `ca3a6b4`, with the other planner changes:

| Night | `"tables"` | `"approved_queries"` |
| --- | --- | --- |
| `payments` | 7,531 GB | 977 GB |
| `insurance` | 6,176 GB, without report 10, which is refused | 1,327 GB |
| `prudential` | 621 GB | 349 GB |
| `credit` | 113 GB | 105 GB |
| The example | 156 GB | 133 GB |

## What an owner measures

Exact counts, as one local stage. The 29 statistics of `payments` took bank1's worker 15.9 CPU seconds for 70% of 24 million rows, in one run of an `-O1` build on a loaded machine. Scaled linearly, that is
20 s for 1.68 billion rows on 80 cores. Sketches would avoid the exchanges, but make an exceeded bound possible; they were not built.

Rows below an aggregate are not counted. They would save a few bits per count, and would tell how many rows one selected customer has.

`TRY(coalesce(p, false))` made a failing row count as selected, and crashed DuckDB 1.5.1. The printer now writes a `COALESCE` under `TRY` as a `CASE`.

## Probing

- Comparing the exact count with the previous bound would show the one row that crosses it. The comparison therefore has noise too, and a new bound leaves room for it.
- Measuring with the current public tables would let a publisher select rows each night. Owners list and measure with the public tables and the other manifests of the approval.
  Never reading a public table was simpler, but loses filters such as `amount * eur_rate > 10000`.
- A bound is valid for the snapshots that it was measured on. Keeping it for later snapshots and replanning after an overflow would save the nightly measurement, but a ring sized by it could wrap unnoticed.

## Not solved

Grouping by the month of a date without a declared range plans 547 GB, against 6.5 GB with the range. A published range would disclose one row's value, so `explain` advises the declaration instead.

A key whose domain is a large public table has at most that table's distinct count over all owners: 2 million instead of 6.9 million rows in `insurance` 16. No plan uses this, because such a domain is not checked again when the table changes.
