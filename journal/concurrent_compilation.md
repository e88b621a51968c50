# Compiling a batch everywhere at once

**Problem.** No organization runs a plan that another one produced. The submitter compiles to decide on refusals, the other coordinators after the
acceptance, and the workers after their coordinator: three compilations in sequence, all inside the batch's time.

| Option | Compilations in sequence | Verdict |
| --- | --- | --- |
| Each node compiles when it needs the plan | 3 | |
| Keep the plan from `approve` | 0 | Query-specific work before the submission, which the benchmark forbids; the snapshots change, too |
| The coordinator sends its plan to its workers | 2 | Needs a serialization of the whole plan |
| The submitter announces the batch, and every node compiles into a cache | 1 | Chosen |

The announcement is a hint. The cache's key is a hash of the compiler's whole input, and nothing runs before the acceptance. If a query is refused,
the rest is announced and compiled again, so that the plan is a function of the accepted queries alone.

**Measured**, alternately, on 240,000 rows with one worker per organization. The 14 processes shared 32 cores with other work at a load average of 75 to 120.

| Batch seconds | With the announcement | Without |
| --- | --- | --- |
| 3 reports, 30 ms and 1 Gbit/s | 5.3, 5.7, 6.0, 6.1 | 5.5, 6.5, 6.4, 5.9 |
| 30 reports, unshaped | 27.2, 23.3, 18.4 | 33.0, 25.0, 19.4 |

Six of seven pairs favor it, but the noise is as large as the gain. A saturated machine cannot overlap the compilations. On separate machines the
estimated gain is two compile times, which has not been measured.
