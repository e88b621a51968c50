# One hash-consed graph of vector operations for the whole batch

## Problem

Thirty reports must share scans, inputs, key indexes and comparisons. The planner needs bytes and rounds before it accepts a
query. The runtime needs independent tasks, and the egress gate a list of permitted messages. Each of these is simple if the
secret work is known in full before it runs.

## Options

| Option | For | Against |
| --- | --- | --- |
| Relational operators that run on shares directly, as in SCQL | Data-dependent control flow is easy | Sharing across queries, the cost model and round batching each need code of their own for every operator |
| Operators that emit a static graph of about 15 vector operations | Sharing is hash-consing; unused columns vanish as dead code; the cost is a sum over the graph; the runtime knows no SQL | Sorting must be one operation with its own control flow; the graph can be large |

Only the second was built. Padding makes every shape public, so little is lost by fixing the graph in advance.

## Consequences that were not planned

- **No ring extension.** An arithmetic value is an exact integer without a width. A backward pass gives it the widest ring that a
  consumer needs, and owners share their inputs at that width. The nightly sums get 91 to 143 bits, and presence counts 3.
- **Both forms of every value.** Operators build the arithmetic and the Boolean form of each input and of each moved column, and
  dead-code removal keeps the ones in use. No operator has to know its consumers.
- **One relation per measure.** Each shared column is its own canonical plan, so an overflow fails only the queries that read
  it. The local stage merges the 123 relations of the nightly batch back into a few scans.

## Numbers

The nightly batch has 17,000 to 36,000 operations, depending on the partition count, and compiles in 0.9 to 1.8 s. Sharing
between queries saves only 2 to 5% of the secret stage's bytes (hybrid, full-scale manifests). The guess was much more. The
reason is that the reports use six different sets of key lists, and a sum over one set is not a sum over another. One index over all
lists would share more sums, but each would permute 65 million rows instead of 12 to 38 million.

## Source order

`secure/` lies above `compiler/`, because the compiler calls the operators to build the graph. The starting design had them the
other way round, for operators that run at query time.
