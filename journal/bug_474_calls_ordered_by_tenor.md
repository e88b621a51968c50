# Bug 474: an owner's `first` or `string_agg` ordered 90 days before one month

- **Found by** an independent test of the fixes to the compiler, by a model. No release has it.
- **Symptom.** A wrong answer for an `INTERVAL` key with mixed units.
- **Cause.** The fix of bug 453 used `create_sort_key`, which unlike `ORDER BY` does not normalize an `INTERVAL`.
- **Fix.** A call with a key of a type that cannot be shared keeps `ORDER BY`. `arg_max` is unchanged, because DuckDB's own does not normalize either.
- **Tests.** `calls_ordered_by_tenor.*`.
- **Cost.** Such a call takes the memory that it took before that fix.
