# Bug 762: an INTERVAL with parts of both signs compared differently on shares

**Found by** an independent test of the compiler, by a model. 22 hours were less than `INTERVAL 1 DAY - INTERVAL 4 HOUR` at an owner and in the reference, but not on shares.

**Cause.** Shares compared total microseconds. DuckDB compares the normalized months, days and microseconds in turn.

**Fix.** Such a constant is refused on shares, with the remedy to write it in one unit. Imitating DuckDB was rejected, because its result is not what the query's author means, and PostgreSQL's differs.

**Tests.** `mixed_sign_intervals.difference_compared_with_mixed_sign_interval`.
