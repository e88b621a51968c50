# Bug 867: an answer table refuses a form that reports refuse beside one that they correct (open in part)

- **Found by** an independent test of the fix of bug 638, by a model.
- **Symptom.** `avg` of a `DOUBLE` over a `RANGE` offset got `0A000`, as did `stddev` in a statement with `COLLATE` or a time zone. Release 0.3.0 answers them, without the defined last bits.
- **Cause.** The importer refuses the statement, and DuckDB's own answer would lack a correction.
- **Fixed.** On answer tables the importer accepts `TIMESTAMPTZ`, the collations that need no ICU, recursion (bug 880), lists, series and strings of variable length, `string_agg` as a window function, `LIMIT` and `OFFSET` with a subquery (as a filter on `row_number()`), and any aggregate over a `RANGE` or `GROUPS` offset, as a join of each distinct frame with its rows. Those statements also keep the table's order through a join.
- **Cost.** That join takes time in proportion to the sum of the frames' sizes, and an `unnest` takes six joins, so both are used only if direct evaluation is not allowed, or the statement has a join or an `ORDER BY` and no such offset. A list then has at most 2^24 elements, and a series of 13 million rows took 5.7 s instead of 1.0 s on a loaded machine.
- **Open.** The other refused forms, such as `list`, `mode` or `string_agg(DISTINCT x)` as a window function, a `LIMIT` that is a percentage, and `EXCLUDE GROUP`. Without a corrected form they run as written, as does a statement with such an offset, where a join may change the order of the rows.
- **Rejected.** Exact aggregates under DuckDB's names would cover all forms, but see only the rounded argument, and so cannot give the terms of `sum(x * y)`. Refusing these forms beside a join would refuse statements that release 0.3.0 answers in the right order, since the data decides whether a join reorders rows.
- **Tests.** `answer_table_compatibility.moving_average_of_doubles`, `aggregates_over_range_offsets`, `corrections_beside_time_zone_and_collation`, `corrections_beside_unnest` and `corrections_beside_ordered_window_call`; `answer_table_orders.join_under_limit_with_subquery`, `join_beside_unnest` and `string_agg_over_frames`. `join_beside_excluded_group` is expected to fail.
