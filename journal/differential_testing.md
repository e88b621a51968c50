# Differential testing on shares

## Problem

About 350 written queries matched DuckDB on shares, but they cover only the combinations that their author thought of. Manifests
round every count up to at least 256, so on small data an underestimated bound has room to hide, and any join that compares all
pairs takes seconds.

## Design

| Choice | Alternative | Reason |
| --- | --- | --- |
| Exact counts in the manifests of 90% of the seeds | Rounded counts | No slack for a wrong bound, and about 3 CPU-seconds per 20 queries (measured) |
| 20 queries per batch | One | Loading snapshots dominates a single query, and a batch also tests shared work. A batch that throws is rerun query by query |
| A child process per seed | Threads | A signal or a timeout ends one seed |
| Value kinds that separate exact, reproducible and order-dependent `DOUBLE`s | A looser tolerance | An inexact value never reaches a comparison or a grouping, so a mismatch is never noise |
| A second reference without DuckDB's optimizer | One reference | DuckDB contradicted itself in 2 of 10,000 queries (measured) |

## What failed

The first generator found nothing in 10,000 queries, which said more about it than about the compiler. With two bugs injected (NULL
join keys match; `DISTINCT` in a running frame ignores the order), 4 of 600 queries were wrong, and 34% of all answers had no rows.
Drawing 90% of the empty answers again left 6% empty; extreme `BIGINT` and `TINYINT` values and a fourth nesting level came with it.

The next 10,000 queries found:

- One wrong answer. A single owner's relation had keys from a public table and one private column. Pruned to its keys it was public,
  so no owner shared its rows. The corpus has it as `public_keys_with_private_column`.
- Two errors that DuckDB does not raise, both from a `TINYINT` product evaluated before the join that removes its row. That is the
  trade-off of `preaggregation.md`. They count as wrong answers since `deferred_overflows.md`.

A later run found a wrong answer on a public table alone, with `CUBE`, `avg` and a filtered `sum`. The printed SQL was right, and DuckDB 1.5.1 returned
uninitialized memory for it. Disabling `common_subplan`, `common_aggregate` or `statistics_propagation` each gave the right answer; the first is now off.

## 20,000 queries

Seeds 20000 to 20999 at `bee927d` gave two crashes and one error that DuckDB does not raise:

- A value that one party holds in cleartext was read after an exchange, so its stage tried to export it. A later stage now derives it again.
- An interval around a constant took the constant for the other side's value, and the verifier rejected the plan.
- A decorrelated aggregate overflowed in a row that no outer row matches (`deferred_overflows.md`).

The same seeds at `6fc7118` gave no wrong answer and no crash. 19,138 answers equalled DuckDB's, 29 could not be compared, and 833 queries (4.2%) were refused:

| Cause | Queries |
| --- | --- |
| More bytes than the tester's own low `limits.max_bytes` | 744 |
| A large join without an equality, or with too many blocks | 36 |
| A function or cast that has no form on shares | 30 |
| `list` or `string_agg` that relies on a subquery's order, or exceeds 64 values | 12 |
| An overflow or failed cast in public data | 8 |
| More gates or operations than a query may have | 3 |

## Idioms

Independent draws rarely give the shapes that rewrites look for. 30% of the operators are now idioms: a window over a key's time series, the top rows of each group, a row against
its group's aggregate, a self-join, a full join of two aggregates, and an aggregate over a lookup. 15% of the seeds multiply the row bounds by 32, so that the planner sees many rows per key.

88,000 queries, from seed 400000 on, ran against a changing compiler, 78,000 of them with idioms:

| Seeds | Finding | Outcome |
| --- | --- | --- |
| 400052 | `error()` under `TRY` | Fixed |
| 403173, 403320, 403430 | A band of days, restated as a difference, matched infinite dates | Fixed |
| 403396, 405285 | A filter above a join failed in an unmatched row | Fixed |
| 404155 | Tie-breakers shortened the `RANGE` frame of an owner's `nth_value` | Fixed |
| 403385 | A bound error on 140,000 rows, with 14 passes disabled | Cause not found; the query is correct with all passes |
| 404034 | `nan` against `-nan` in text | Documented; no longer drawn |

The last 8,000 (seeds 406000 to 406399, at `50368e1`) gave no finding. Each of the two preceding runs of 20,000 gave at least one.

A further 20,000 (from seed 600000, at `ebb9873`) found that the two windows behind `nth_value` could order equal rows differently, which is fixed, and one query that
exceeded an owner's spill limit. The next 20,000 (from seed 700000, at `e50be56`) gave no finding.

## Queries with one answer although a subplan has several

The generator avoided ties and inexact sums, and so missed the wrong answers that reading the code found. The kinds `invariant` and `cached-index` draw
those shapes from patterns, and ask only for what every valid result has in common.

| Run | Wrong answers at `c6e175e` | After the fixes |
| --- | --- | --- |
| `--kind invariant --first-seed 2000 --seed-count 50` (1,000 queries) | 208: 51 with ties, 19 with `DOUBLE` aggregates, 59 guarded overflows, 79 long strings | 0 |
| `--kind cached-index --warm-cache --seed-count 24` (24 queries with an index) | 3 | 0 |

The cache's fault needed a batch with only one index: a second one changes the partition count, and with it the entry's name.
Seed 403385 now passes at `c6e175e` too, so its cause is still unknown; [the leads](answer_leads.md) have the cause of the exceeded spill limit.
