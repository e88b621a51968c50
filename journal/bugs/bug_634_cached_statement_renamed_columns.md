# Bug 634: a cached statement returned values under another column's name

- **Found by** an independent test of the clients, by a model.
- **Symptom.** After a report's columns moved from `2026, 2027` to `2027, 2028`, asyncpg got the value of 2027 as that of 2026.
- **Cause.** Names that are no plain identifiers were not compared, since a parameter's literal can be part of one.
- **Fix.** A description keeps a hash of the expanded statement and its tables' columns. If that has changed, every name must match.
- **Test.** `SessionTest.ACachedStatementIsPreparedAgainAfterItsColumnsChange`.
- **Cost.** Each Describe lists the reports once more.
