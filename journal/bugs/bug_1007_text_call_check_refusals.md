# Bug 1007: the check of text functions refuses a column, and exceeds its time limit

- **Found by** an independent test of the fixes of bugs 899, 978 and 979, by a model.
- **Symptom.** `split_part(name, ',', 1)` of a column got `42P18` beside `$1 AS name`. 1,500 calls of `trim($n)` exceeded the limit of 20 seconds. No release has these errors.
- **Cause.** The fix of bug 978 resolved names by their tokens, and bound the statement several times for each call.
- **Fix.** `TextCallCheck` checks all results together, and bisects only after a rounding. Before it refuses a call that reads a name, it traces that name in the bound plan.
- **Tests.** `indirect_parameters.column_with_name_of_parameter` and `long_list_of_text_calls`.
