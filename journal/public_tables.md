# Large public tables

**Problem.** A public table's rows were JSON in the log, in every coordinator's memory, and in every batch's description. 400,000 rows exhausted 4 GiB, and 2 million were refused.

| Option | Result |
| --- | --- |
| Every table as segments | Rejected: no coordinator could compile, even with 12 exchange rates, without fetching them from a publisher that may be down |
| Each compiler reads a local Parquet copy | Rejected: `explain`, coordinators and all workers would need the file, and a secret join would still hold its rows as constants of the plan |
| Rows in the log up to 4,096; beyond that, segments and statistics | Chosen. The compiler tracks value sets only up to 4,096, so the statistics give the same column bounds as the rows did |

No operator was added. At an owner, the table is one more partitioned table. Below a secret operator, a pass renames it to a table that its publisher owns and everyone may see, for which partitions and key
indexes already exist. That shares rows which all three parties know: a strict join of 10,000 secret keys with 20 million public rows plans 16 GB. A protocol for a public build side could be cheaper.

Only the publisher serves segments. If every holder did, a record that listed the hash of another owner's private file would make that owner serve it.

20 million rows of five columns, with one worker of two threads per organization on a loaded machine, one run:

| Step | |
| --- | --- |
| `snapshot add` | 17 s |
| An owner's `snapshot add` with the table as a domain, including the copy | 8 s |
| A join at two owners; an aggregate of the table alone | 2.9 s; 0.8 s |
| Peak memory of a coordinator; of a worker | 75 MiB; 544 MiB |

With the limit set to zero, so that every public table was large, 580 differential queries gave no wrong answer. A first such run had found that listing a query's size statistics lacked the publisher's copy.
