# Bug 671: `purge --keep-last` counted a batch without an answer, and deleted the last answer

**Found by** an independent test of analysts' use, by a model. After a night whose only query failed on its data, `purge --keep-last 1` left the recipient without any answer.

**Cause.** One list held both the batches that can be purged and those that count as kept.

**Fix.** Only batches with a released query count. A night in which only some queries fail has the same effect on those, so an older batch also stays, with a warning, if it has the last answer of a query that has none in the kept batches. Counting only batches without any failure was rejected: one query that fails every night would stop all purging.

**Tests.** `kept_outputs.keep_last_after_failures`.

**Cost.** At most one more batch is kept per failing query.
