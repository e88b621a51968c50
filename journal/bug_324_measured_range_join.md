# Bug 324: an edit distance failed its query for pairs that it never evaluates

- **Found by** an independent test of the compiler, by a model. No release has it.
- **Symptom.** One long text caused the bound error, although a range join or a `CASE` kept it from most or all calls.
- **Cause.** The measurement for bug 190 covered all pairs that pass a join's equalities, and ignored `CASE`.
- **Fix.** It also applies the join's order comparisons, and the conditions of a `CASE` that need no measurement themselves.
- **Limit.** A guard by `AND` or `OR` does not count, because DuckDB can reorder their operands.
- **Tests.** `measured_range_join.*`.
- **Cost.** None measured.
