# Bug 867: an answer table refuses a form that reports refuse beside one that they correct (open in part)

- **Found by** an independent test of the fix of bug 638, by a model.
- **Symptom.** `avg` of a `DOUBLE` over a `RANGE` offset got `0A000`, as did `stddev` in a statement with `COLLATE` or a time zone. Release 0.3.0 answers them, without the defined last bits.
- **Cause.** The importer refuses the statement, and DuckDB's own answer would lack a correction.
- **Fixed.** On answer tables the importer accepts `TIMESTAMPTZ`, the collations that need no ICU, recursion (bug 880), and any aggregate over a `RANGE` or `GROUPS` offset, as a join of each distinct frame with its rows. Those statements also keep the table's order through a join.
- **Cost.** That join takes time in proportion to the sum of the frames' sizes, so it is used only if direct evaluation is not allowed.
- **Open.** The other refused forms, such as `unnest` of a column, `string_agg` as a window function and `lpad` with a variable count. Without a corrected form they run as written, where a join may change the order of the rows.
- **Rejected.** Exact aggregates under DuckDB's names would cover all forms, but see only the rounded argument, and so cannot give the terms of `sum(x * y)`.
- **Tests.** `answer_table_compatibility.moving_average_of_doubles`, `aggregates_over_range_offsets` and `corrections_beside_time_zone_and_collation`. `corrections_beside_unnest` is expected to fail.
