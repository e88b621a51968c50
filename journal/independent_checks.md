# What the independent checks found

Each check was done without the authors of the code that it covers. The project's own tests had passed before each.

## The promises, as a user

An independent driver ran 115 schedules with 297 faults against the package, and found four violations that the fault suite had missed in 511
schedules. Three had one cause: the documented procedure says to replace the next disk once `doctor` passes, and `doctor` trusted cached
replica counts and never read the data. 

| Finding | Change |
| --- | --- |
| `doctor` passed right after a wipe; wiping the second worker lost the snapshot | `doctor` asks the current processes |
| `doctor` counted a corrupt segment, and did not read output shares | It verifies and repairs both, and parties scrub output shares |
| A repeated submission failed once its snapshot was dropped | The batch ID is looked up first |

After the changes, the same driver passed 33 schedules with 89 faults at `fc3c7a8`. The fault suite's seeds 1001 to 1512 had one violation at `28fa080`
(a damaged SQLite header was not treated as corruption), and none at `fc3c7a8`.

## The promises, after the changes of scheduler and local stage

The fault suite's three queries reach few protocols, so a second driver ran the reports of nine nights on 0.6 to 24 million rows, beside
deliveries, appends and pruning. Its 24 schedules compared 7,869 answers with DuckDB's on the pinned snapshots. The other 44 were the fault suite's
and an extension of it, with references in Python. Removing one file from the recorded deliveries of a history gave 42 violations.

| Commit | Schedules | Faults | Answers |
| --- | --- | --- | --- |
| An earlier build | 5 | 229 | 1,317 |
| `30b9875` | 19 | 732 | 3,924 |
| `49d83bc` | 30 | 589 | 4,180 |
| `7af6a22` | 14 | 269 | 1,486 |

Each named commit ran under both policies and both size settings. Six schedules ran in pairs on 12 virtual machines, where there were also 11 power losses,
six of them on all machines at once, and four partitions. No answer was wrong, lost or released twice, no confirmed snapshot was lost, and every batch finished.

| Finding | Change |
| --- | --- |
| A node that was refused memory during its start exited with code 4, which means a bug | `std::bad_alloc` gives code 3. If DuckDB's initialization fails first, the code is still 4 |
| `snapshot add` started again 23 s after a worker was paused | The docs say about 25 s instead of 20 |
| `doctor --timeout 2` failed after four of those six schedules, with 14 commands at once on machines of 1 or 2 cores | None. With the default timeout, each passed in 6 to 14 s |

That timeout also made the driver skip 10 of 18 disk losses on separate machines. The check of what leaves an organization relied on the ledgers and on
markers, and did not read the traffic.

## The invariants, by reading

No leak was found in the protocols. The findings were in what an owner approves.

| Finding | Change |
| --- | --- |
| A public table that only supplies a domain was not pinned. Its publisher could remove a value and learn from the error class whether an owner has it | Such tables count as inputs |
| `approve` described one plan, but later manifests could switch to a hybrid index | Disclosures follow from the SQL and the policy |
| Filters, join keys and orderings on hidden columns passed the row-level check | They count as indirect sources. `DISTINCT` and `EXISTS` still pass, as aggregations |
| State directories were world-readable; a policy edit let manifest bounds shrink; a manifest could not be previewed | Fixed as stated |
| `repeat` with a private count took 13 GB | The count must be a small constant |

The review did not cover the secret operators, expressions and circuits.

Breaking a window's ties by its other input columns was tried, so that the internal row order would not show. It was dropped: those columns
can hold what the query hides, such as a total whose rounded value is the sort key. Every deterministic rule shows some order.

## Assumptions about libraries and formats

The local stage's code since `fa74af5` was compared with DuckDB's source, its tracker, and its commits up to the end of 2026. Six mismatches changed data or an answer
without an error. Each has a test that failed before its fix. Three need more than one row group or 32 MB of CSV text.

| Finding | Change |
| --- | --- |
| `top_n` skips row groups below a `FULL JOIN` or an inner `LIMIT`, so an owner's `ORDER BY` with `LIMIT` returned a row that the query does not have | The first sort key is printed as `COALESCE(key, NULL)`. With one argument, DuckDB removes the call |
| A Parquet DECIMAL of 55 digits was read 256 times too large (pull request 25058): 1.50 was stored as 384.00 | More than 38 digits are refused |
| Before a separator of several bytes, a value with an escaped quote lost its end where it spanned two CSV buffers | Such a separator is rewritten as one byte |
| A blank CRLF line at the end of a buffer prefixed a line feed to the next value. The parallel reader refused such valid files | A file with a blank line after 2 MB is read sequentially, with line feeds |
| `nullstr = ['', '']` doubled each NULL row of a file with one column | The empty string is listed once |
| iconv buffers the last letter of Windows-1255 and Windows-1258 text: a final `VND` became `VN` | The converter is flushed |

One remains: DuckDB ignores one surplus field of a row if it is a prefix of `--null-text`, such as `N` for `NULL`, instead of refusing the row.

The top 100 of 865,000 unordered rows took 23, 22 and 18 CPU milliseconds before, and 26, 20 and 19 after. On 39 million compressed rows, the sequential CSV reader
took 10.5 CPU seconds and the parallel one 7.8 (one run each, on a loaded machine).

No difference appeared in 3,053 random filters on a segment with 18 kinds of column, or in gzip and zstd files of many members. After the fix, 12,972 random statements in the
printer's style gave equal rows with the allowed optimizers and with none. That is weak evidence: before the fix, only one of 11,158 differed. Reading the optimizer's source found the defect.

The changes to the transport, the log's storage and the PostgreSQL protocol were only read, without a finding. The check did not cover the scheduler, the approval rules or most of the coordinator.

## Reports written without knowledge of the compiler

| Set | Commit | Exact on the first try | Refused | Wrong |
| --- | --- | --- | --- | --- |
| Insurers | `28fa080` | 33 of 40 | 7 | 0 |
| Brokers | `67b8d8a` | 37 of 40 | 3 | 0 |
| Energy suppliers | `f822f72` | 38 of 40 | 2 | 0 |

The counts are the same with and without an annotation. Row values, `RANGE` offsets, `ASOF` joins and functions of group keys were added between the
first two sets, and `string_agg`, lists, `generate_series` and interval joins with further conditions before the third. A model wrote each set.
Both refusals of the third set were many-to-many self-joins whose aggregates read both sides ([the fix](ranked_joins.md)).
In the first two sets, and in TPC-H, the annotation saved under 1% of the bytes: row-level relations with several keys are not laid out by the
visible key, and fall back to oblivious sorts.
