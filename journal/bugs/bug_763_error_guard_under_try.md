# Bug 763: an error guard inside a TRY failed every row

**Found by** an independent test of the compiler, by a model: a fallible cast combined with a `VALUES` list in the condition of a join across owners.

**Cause.** One pass wrapped the operand in `TRY`, and a later one put an owner's deferred error inside it. The table lookup on shares then asked DuckDB, which refuses `TRY` around `error()`, and took that for a failure of every combination.

**Fix.** Inside `TRY`, the printer writes a failing cast for `error()`. The error of an exceeded bound is not replaced, so no `TRY` can hide it.

**Tests.** `error_guard_under_try.cast_with_scenarios_before_secret_join`.
