# Exchanges between an owner's tasks

## Problem

At 2.4 billion rows, `bank1`'s 80 cores were busy for 52 s on `systemic`, about 3,000 core-seconds, and nearly all secret work waited for their end. A profile on 1% of the rows
took 16.8 s and so predicted 1,700. It had 16 buckets per table instead of 256, and missed everything that grows with the product of senders and receivers: 434,000 files at full size.
`local_profile --scale 100 --workers 40` now runs the full-size task graph on the small data.

DuckDB's partitioned Parquet writer and its reader, on 100,000 rows of a string and four numbers, in CPU milliseconds of one run:

| Receivers | 1 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- |
| Write | 84 | 78 | 112 | 200 |
| Read | 24 | 24 | 40 | 64 |

Each exchange also created a directory and two files per pair of tasks. In a sample of the scaled profile, 43% of the time went to ext4's search for a free inode.
In the full-size logs, tasks waited about 2 ms for each input, 650 of the 3,000 s. The office's tasks waited 440 of 610 s, for 480 bytes per register row.

## Changes

Single runs on a loaded machine, with Tercet's own code at `-O1`.

| Change | Gain by itself |
| --- | --- |
| Send the row streams of `snapshot add`, and write one Parquet file per receiver. 128-bit sums travel in 64 bits in every batch where they fit | The scaled `systemic` graph took 149 CPU seconds instead of 578, and its files 367 MB instead of 758 |
| Verify a segment by XXH3 instead of SHA-256 | SHA-256 was 3% of the profile, with hardware support. Included in the figure above |
| Copy all inputs from one worker in one call | At most 40 calls instead of 256 for a task's small inputs (arithmetic; not timed on a cluster) |
| Pack sparse columns: row distances, repeated values, no trailing zeros | An indicator takes 1 byte instead of 5 |

## Not chosen

| Option | Why not |
| --- | --- |
| Load received rows through ADBC's bulk ingestion | In DuckDB 1.5.1's source, `Ingest` does not check the appender's last flush, so a full disk could lose rows silently. Not measured |
| Fewer receivers, from the snapshot's key counts | 64 tasks would leave a fifth of 80 cores idle, and the fixed cost is now about 2 s of wall time (estimate) |
| One output file per task, with ranges | It would save about 0.15 ms per pair of tasks (estimate), and change every reader |
