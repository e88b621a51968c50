# Reading banks' own sources

## Problem

`snapshot add` read only files, so a bank exported each table by hand every night, and paths into Iceberg and Delta tables were refused.

## Which libraries

All were looked up in the part of conda-forge that our package cache serves.

| Option | Result |
| --- | --- |
| DuckDB's `iceberg` and `delta` extensions | Not available. `httpfs` 1.5.1 is, but would cover only one of the four sources |
| The ADBC driver for PostgreSQL in the main environment | Only 0.11 is available. It needs libpq 16, which conflicts with PostgreSQL 18 |
| One further environment for all Python libraries | Does not solve: `adbc-driver-manager` is built only for Python 3.10, `deltalake`'s `arro3-core` for 3.11 and 3.12, and `pyiceberg` for 3.13 |
| Our own readers of the Delta and Iceberg logs | Not built: each feature that they missed would silently give wrong rows |
| **A connector process per shard, with one of three environments** | Chosen. The executable gains no dependency, a driver's crash does not stop the worker, and the worker never reads a credential file |

The environments can merge once the packages share a Python version. We first expected to load every driver into the worker, and to list them all in `environment.yml`.

## Design

- **A shard becomes an upload.** A connector writes Parquet into the worker's upload directory, so validation, expiry and the retry after a worker's loss are the existing ones.
  That costs one more encoding, write and read of the rows than streaming Arrow into the split task, which would have needed a second copy of the type checks.
- **The worker's operator declares the sources.** If the command named a driver or an endpoint, a loader could run code on the workers or send their credentials elsewhere.
- **A plan returns a pin, not a list of files:** a transaction snapshot, a hash of ETags, or a version. Each shard lists the source again under that pin.
  The pin passes through the client, which thus cannot name a file outside the declared root. The cost is one listing per shard.
- **An S3 listing is mirrored as empty files,** so that `ListSourceFiles` stays the only definition of markers, unfinished exports and table logs.
- **PostgreSQL is divided by page ranges,** which need no key or index. A view has no pages, so it has one reader.

## Measurements

The whole command for 6 million rows of six columns, from PostgreSQL on loopback to two workers with one thread each. The runs alternated, on a shared machine. The last snapshot's count and sum equalled PostgreSQL's.

| Readers | Seconds |
| --- | --- |
| 1 | 17.4, 17.8, 18.5 |
| 2 | 10.2, 9.6, 8.7 |
| 8 | 5.8, 5.7, 4.5 |

Decimals, dates and timestamps are transferred as text, which is exact for every value; its cost was not measured separately. The other kinds were not timed.
