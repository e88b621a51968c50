# Memory that DuckDB does not count, and lost workers while loading

## Holistic aggregates

Peak resident memory for 8 million distinct BIGINTs under a `memory_limit` of 128 MB, in one run each:

| Call | MB | CPU seconds |
| --- | --- | --- |
| `sum` of 8 million groups, which obeys the limit | 178 | 1.6 |
| `count(DISTINCT)` and ordered `first` of two groups; a running `sum` | 177, 182, 201 | 1.3, 2.3, 3.5 |
| `median` of two groups; of 8 million groups | 117, 413 | 0.3, 11.8 |
| `mode` of two groups | 396 | 10.9 |
| `median` over one partition; over a moving frame | 301, 594 | 1.7, 16.0 |
| A running `count(DISTINCT)` | 2,464 | 14.5 |

The last was not suspected, and is by far the largest.

| Option | Verdict |
| --- | --- |
| Cancel a statement when the process's resident memory is too high | Attempts of one task would disagree, and another query could be blamed |
| Rewrite calls into operators that spill | Chosen for large groups: `mode` from counts per value and a rank, `mad` as two medians of counts, `first` as a rank. They are then pre-aggregated too, instead of sending a group to one task |
| Count the operator's input first, and take its bytes from DuckDB's limit | Chosen for all other cases. The count reads only the columns of filters, joins and partitions. Above the limit the query fails, equally in every attempt |

The first rewrite differed from DuckDB in two cases, which tests on extreme values found. `mad` of a DECIMAL(18) took the median of distances in DECIMAL(19), which DuckDB interpolates by another
formula; the distances are now capped and cast back. `mode` counted all NaNs together, whereas DuckDB counts each separately.

Tercet's own buffers had no bound either. Bundles are now read and written by section, and encoded rows spill. A statement that fills the encoder starts again after a spill, so that
no file mixes its rows with earlier ones and an error can discard them.

## A worker that is lost during `snapshot add`

A `split` task can run only on the worker that has its file, and the watchdog reacted only to a worker that reported a missing file. A silent worker therefore stalled the command without end.

Moving single tasks to another copy would keep the finished work, but each worker derives the tasks from paths and file versions that differ between copies. The table's job instead starts again,
with the listing from before the loss. A new command still needs every worker's listing, since an absent worker may have rows that no other has.
