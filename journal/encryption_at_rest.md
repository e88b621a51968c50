# Encryption at rest

A bank's security review asks that a stolen disk or backup hold no rows, shares or answers, and that the key can be rotated. It may cost a night at most 5%.

## Where to encrypt

Most stores already used `FileSystem`, but DuckDB opens segments, uploads and spills itself. Only the chosen option was built.

| Option | Result |
| --- | --- |
| DuckDB's Parquet encryption | Covers no upload, and our own Parquet writer would need it too |
| DuckDB's `temp_file_encryption` | Without an extension, its random bytes come from PCG32 with a 64-bit seed (`mbedtls_wrapper.cpp` of 1.5.1). It remains the checksum of unencrypted nodes' spills |
| Interposing libc's calls | Affects every library of the process |
| **A registered DuckDB file system over one file format** | One layer for everything. The C interface cannot register one and the package has no header, so `duckdb_file_api.h` declares the classes, and the version is checked at run time |

Each chunk has a random nonce, because DuckDB overwrites blocks of its spill files. Chunks of 16 KiB divide those blocks; no other size was measured.
Connectors wrote their files themselves, so they now send them to the worker through a pipe.

## Keys

The first design had a data key per node, and the master key's source in each node's configuration. A rotation then changes two files on each machine, and races with a starting node.
One file per organization with both makes it one rename, and old backups open with the new key. The data key itself cannot be replaced.

A wrong key must not look like damage, since the scrubber deletes damaged segments. So the state directory and each header name the data key, and a node checks all of them at its start.
The header's own checksum keeps a flipped bit from looking like another key.

## Cost

CPU seconds of all processes of `tercet dev run --threads 1 --memory-mib 768`, without and with `--encrypt` alternately: loading and the 30 example reports, hybrid policy, 6 million rows, seed 907.
They ran on four cores of a busy machine. All answers were right.

| Pair | Plaintext | Encrypted | Change |
| --- | --- | --- | --- |
| 1 | 129.0 | 130.1 | +0.9% |
| 2 | 137.9 | 136.4 | -1.1% |
| 3 | 135.3 | 140.7 | +4.0% |
| Mean | 134.1 | 135.7 | +1.2% |

The difference is within the noise. Loading and the batch took about 60% of the wall time, and a larger night has less such fixed cost; none was measured.
`openssl speed` gives 6.5 GB/s per core for AES-256-GCM on that machine.
