# RANGE offsets, ASOF joins and row values

The plan has no operator for these constructs. A new operator needs a case in every analysis, every pass, the SQL printer and
the lowering. The importer instead rewrites each into existing operators, which all of those already handle. Costs below are
estimated from row counts, not measured.

| Construct | Choice | Rejected |
| --- | --- | --- |
| `RANGE` offset | A cross join with up to three constant rows adds one probe per bound. One window computes running sums, and a second copies them from the probes: two sorts of 2n or 3n rows | A self-join on the interval reads the input twice, and two copies of a `LIMIT` or window may break ties differently |
| `ASOF JOIN` | A union of both inputs, a running count of right rows, and `first_value` per count: two sorts of n + m rows | A join with `row_number()` compares n × m pairs |
| `count(DISTINCT (a, b))` | A count of the rows with `row_number() = 1` per group and fields: one sort, or none if a field is the owner column | One string per row is wide on shares and needs escaping |

A `DOUBLE` sum over a `RANGE` offset is refused: a difference of running sums loses small values that follow a large one.

Comparison with DuckDB 1.5.1 showed two surprises. Its `ASOF JOIN` did not match NULL keys under `IS NOT DISTINCT FROM`, so
that condition is refused. Its `count(*)` can be negative over a frame that starts after its end, where Tercet returns 0.
