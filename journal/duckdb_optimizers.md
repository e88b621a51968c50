# An allow-list of DuckDB's optimizers

## Problem

Four queries at one owner returned wrong rows, through `join_filter_pushdown`, `window_self_join` and `row_group_pruner` among others. Two optimizers had been
disabled before for the same reason. The oracles ran the same optimizers on tables of at most 50 rows, so no test could see it.

## Choice

A database runs no optimizer unless its options name one, so every C++ oracle is unoptimized, and a new DuckDB version adds none. Tercet's passes have already ordered the
joins and pushed the filters, so little is lost.

"Statement" is one that the optimizer applies to, on 865,000 Parquet rows, in CPU milliseconds of three runs. "Night" is the CPU time of a sample of the largest bank's tasks
relative to the first list, in three alternating rounds. The machine was loaded: differences below 10% are noise, and the first round's baseline includes warming up.

| Variant | Statement, with | Statement, without | `nightly` | `credit` | Verdict |
| --- | --- | --- | --- | --- | --- |
| Without `unused_columns` | 18, 16, 16 | 109, 99, 82 | 0.99, 1.48, 1.17 | 1.05, 1.04, 1.08 | Kept |
| Without `filter_pushdown` | 1, 1, 1 | 46, 53, 46 | 0.90, 1.04, 1.10 | 1.03, 1.01, 0.94 | Kept |
| Without `build_side_probe_side` | 48, 44, 29 | 124, 121, 112 | 0.91, 1.10, 1.04 | 0.93, 1.02, 0.96 | Kept |
| Without `top_n` | 91, 77, 61 | 341, 357, 378 | 0.89, 1.12, 0.93 | 0.95, 1.03, 1.02 | Kept |
| Without `expression_rewriter` | 70, 62, 53 | 58, 59, 57 | 1.02, 1.14, 1.18 | 0.93, 1.00, 0.96 | Removed: wrong rows, see below |
| Without `column_lifetime` | 270, 281, 259 | 246, 273, 330 | 0.80, 1.04, 0.95 | 0.97, 1.01, 0.92 | Removed |
| With statistics and compressed materialization | | | 0.77, 1.00, 0.92 | 0.91, 1.08, 0.96 | Off: wrong parts of infinite dates |
| With `common_subexpressions` | | | 0.75, 0.95, 0.93 | 0.95, 1.00, 0.94 | Off: within the noise |
| The former set | | | 0.74, 1.06, 0.90 | 1.02, 1.06, 1.01 | |

Removing `expression_rewriter` and `column_lifetime`, together with a separate scan for each hybrid key list, took the largest bank from 23.4 to 26.0 CPU seconds on `nightly`,
and from 20.1 to 20.9 on `credit` (one concurrent pair each, with other changes between the two builds).

## Further defects

From DuckDB's tracker, and its commits from 1.5.1 to 1.5.6.

| Defect | Reached by our SQL | Action |
| --- | --- | --- |
| A streaming window over `UNION ALL` repeats rows (issue 25995) | Yes, with every optimizer off: 9 rows for 6 | The printer always writes a `PARTITION BY` |
| Statistics claim that `month` of an infinite date is not NULL (pull request 23254) | Yes. It also caused DuckDB's own `arg_min(quarter(d), d)` to differ from ours | Statistics are off |
| `expression_rewriter` mistranslates comparisons of `date_trunc` with a constant: `date_trunc('month', d) <> DATE '2026-01-31'` keeps NULL dates | Yes. We found it by evaluating 3,258 predicates on boundary values, as outputs and as filters: 292 results differed | It is off. With the four kept optimizers, none differs |
| Semi and anti joins with a residual predicate (issue 23932, pull request 24765) | No: 10,590 joins of six types equalled SQLite's, with and without the first list | |
| A spilled hash join drops rows (issue 25702) | No, it needs `join_filter_pushdown` | |
| `top_n` skips row groups below an outer join or an inner `LIMIT` | Yes ([the check](independent_checks.md#assumptions-about-libraries-and-formats)) | The printer never writes a column as the first key of a limited sort |
| Top-N on struct keys (issue 21623) | No, structs are refused | |
| A cast to a smaller DECIMAL scale fails for 9.900 as DECIMAL(3,2) (pull request 22386) | Yes, as an error that the reference has too | None |

## What failed

`PRAGMA disable_optimizer` also selects a quadratic window algorithm: the reference of q26 did not end in two minutes at 60 million rows. Large references list every optimizer in
`disabled_optimizers` instead. The TPC-H reference keeps `filter_pushdown` and `join_order`, without which its joins are cross products.
