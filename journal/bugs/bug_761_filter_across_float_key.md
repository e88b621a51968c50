# Bug 761: a filter was copied across a FLOAT join key

**Found by** an independent test of the compiler, by a model. `WHERE 1 / l.rate > 0` lost the rows whose other side had -0.0.

**Cause.** Thirteen files that replace a value by an equal one exempted only DOUBLE.

**Fix.** All use the allow-list of [bug 760](bug_760_equal_intervals_merged.md).

**Tests.** `equal_values_that_differ.filter_on_float_join_key`.
