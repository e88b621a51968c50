# Bug 760: pre-aggregation merged 1 month with 30 days, and a FLOAT's 0.0 with -0.0

**Found by** an independent test of the compiler, by a model. `p.day + l.tenor` over a many-to-many join gave each loan the same date.

**Cause.** The interval became a group key below the join, and a group keeps one of the values that compare equal. Only the zeros of a DOUBLE were protected.

**Fix.** `AreEqualValuesIdentical` is an allow-list of types. A partial aggregate also groups any other key but a DOUBLE by its text, and the analysis of dependencies no longer takes an expression over such a column for a function of its equality class.

**Tests.** `equal_values_that_differ.intervals_in_local_join`, `.intervals_in_constant_list` and `.float_zeros_in_local_join`.

**Cost.** Owners format each such key. Not measured.
