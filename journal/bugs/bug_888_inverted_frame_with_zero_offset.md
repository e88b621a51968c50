# Bug 888: `first_value` fails over an empty frame with the offset 0 (open)

- **Found by** an independent test of the fix of bug 883, by a model.
- **Symptom.** `first_value`, `last_value` and `nth_value` over `0 PRECEDING AND 3 PRECEDING` or `3 FOLLOWING AND 0 FOLLOWING` fail with an internal error at one owner. On answer tables, `first_value` gets `42000`. DuckDB gives NULL.
- **Cause.** `PrintFrameBound` prints the offset 0 as `CURRENT ROW`, which DuckDB's parser refuses in such a frame. The fix of bug 883 rewrites only aggregates.
- **Attempts.** None yet.
- **Test.** `inverted_frames.value_function_with_zero_offset`, an expected failure.
