# Bug 888: `first_value` failed over an empty frame with the offset 0

- **Found by** an independent test of the fix of bug 883, by a model.
- **Symptom.** `first_value`, `last_value` and `nth_value` over `0 PRECEDING AND 3 PRECEDING` or `3 FOLLOWING AND 0 FOLLOWING` failed with an internal error at one owner. On answer tables, `first_value` got `42000`. DuckDB gives NULL.
- **Cause.** `PrintFrameBound` prints the offset 0 as `CURRENT ROW`, which DuckDB's parser refuses in such a frame. The fix of bug 883 rewrote only aggregates.
- **Fix.** Every other call over a frame that starts after its end is printed with `2 FOLLOWING AND 1 FOLLOWING`.
- **Tests.** `inverted_frames.value_function_with_zero_offset` and `.value_functions_over_empty_frames`.
- **Cost.** None.
