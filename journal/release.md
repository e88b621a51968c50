# Committing and releasing an output

**Problem.** Retries can produce several sharings of one output. Exactly one may be released, only once it is durable at all three parties, and it must
open to the same rows years later.

| Option | One-way trips from the last stored share to the answer (counted) | Verdict |
| --- | --- | --- |
| The sequencer collects three acknowledgements, then logs the outcome | 6 | A second protocol, with its own recovery |
| Each party logs its own confirmation; three equal attempt IDs commit | 6 | Chosen: the log's signatures and ordering do all the work |
| The same, and the parties push their shares | 5 | Saves 30 ms. A wiped recipient needs the pull anyway |

Confirmations are level-triggered: a party compares the log with its disk, and confirms again while they differ. That covers a lost or reordered statement
and a new attempt with one loop. A party that finds a confirmation without its shares withdraws it. Otherwise two successive disk losses could commit an
output that only one party holds.

Each party stores the output's column layout with its shares. Recompiling the batch at fetch time would be smaller, but fails after the policy or the
compiler changes.

**Snapshots** follow the same idea. Nothing records where a segment is; a loop compares the workers' inventories with the logged snapshots. Files of an
interrupted `snapshot add` are deleted only after the log has committed its abandonment, because its statement may still be in flight. A timeout for
declaring a segment lost was rejected, since a long pause must fail nothing: the segment list names its workers, and all of them must answer first.

**Found by tests.** DuckDB writes HUGEINT, the type of an integer SUM, to Parquet as DOUBLE; `fetch` now casts it to DECIMAL(38,0). A full disk kept a
batch from starting, only because its audit labels could not be cached; that write is now optional.

**Found by an independent check of the promises.** The recovery procedure let an operator replace the next disk once `doctor` passed, but `doctor` reported a
cached count of unverified files. Wiping two workers in quick succession, or one after a bit flip on the other, lost a confirmed snapshot; a bit flip in
a running party's shares lost answers likewise. `doctor` now verifies and repairs everything at the time of the call. The same check measured 64 s for
repairing 573 outputs one at a time at a 50 ms round trip, so 32 now run concurrently.
