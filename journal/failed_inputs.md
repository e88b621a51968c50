# Failures that became data

## Problem

A worker whose address space was limited reported `Out of Memory Error` from DuckDB. The task treated that as an error of the query, and emptied the key list. The
batch failed, but its key index was cached without the error word, and later batches on the same snapshots released `0, NULL`. In the other direction, an error that
was not classified, such as a failed assertion, was retried forever.

## Which errors are data

A consumer may read the error word from one attempt of a local task and the rows from another. An error can therefore be data only if every attempt has it.

| DuckDB's error | Treatment |
| --- | --- |
| `malloc` failed; I/O; invalid input that names a temporary file | The task is retried |
| Its own memory or spill limit | Data. The limits follow from the job's description, not from the worker that runs the attempt |
| Unclassified | Data if it repeats and the process can still map a task's memory |

Searching messages for "alloc" was rejected: a failed cast quotes its value, so a query could stall the owner that holds a chosen key. A limit from each worker's own
budget was rejected because attempts would differ. One gap remains: a coordinator that restarts during a batch describes the job again, with the workers that it then has.

`max_temp_directory_size` has no effect among the options of a new database, and needs a `SET`. Quantiles keep their values outside the memory limit: 40 million values passed a
limit of 192 MiB. See `local_priorities.md`.

## The cache

The index is cached with one secret bit per key list and partition. Reporting the cached error forever would be right but useless, and parties cannot evict an entry on a secret bit.
A cached error that the current batch lacks is reported as a partition overflow instead. That changes the hash seed, which is part of the cache key, and the batch runs again.

## Related fixes

| Finding | Fix | Rejected |
| --- | --- | --- |
| An error in a hidden column emptied the hybrid key list of a composite key | The builder receives a separate list of the visible columns, and no hybrid key list shares a scan | |
| Linear fingerprints under a seed that lasted across nights | A second seed, derived at admission from a secret, the versions and the query texts | A random seed per batch defeats the plan cache. Comparing whole keys costs their bits in every sort |
| An uneven result was reported as too many rows | It is an overflow if the secret row count is within the limit | Always reporting an overflow would publish that an answer is large |
| An overflow needed a new submission | The recipient logs the whole batch again, once | Rerunning one query would publish which one overflowed |
| Ties in a window followed the owner | The other columns complete the order | A random order differs between identical runs. A hash of the row also depends on the owner column where other columns differ |

The tie-breakers, the guards on date arithmetic and the split of wide sums together changed the planned bytes of one of 120 reports at 2.4 billion rows, from 0.01 to 0.02 GB.
