# Bug 992: direct evaluation loses an answer table's order among ties (open in part)

- **Found by** an independent test of the clients, by a model.
- **Symptom.** From 30 rows on, a running `string_agg`, an ordered aggregate in a recursive step, and `ORDER BY ... LIMIT` beside `unnest` of a column did not follow the table's order among ties. Release 0.3.0 keeps it in the last case.
- **Cause.** DuckDB evaluated these statements as written, and its sort is stable only for few rows. The tests of bugs 964 and 965 had 10.
- **Fixed.** A statement with an `ORDER BY` is imported whenever that is possible, unless it has a `RANGE` or `GROUPS` offset. A running `string_agg` is always imported: the printer gives it a `ROWS` frame that extends to the outermost peers, so no frame is sorted.
- **Cost.** Such an `unnest` or recursion has the costs and the limit that bugs 867 and 965 record. A running `string_agg` takes up to three sorts instead of one (2.0 s instead of 0.9 s for 60,000 rows on a loaded machine), and a `LIMIT` no longer ends it early.
- **Open.** The forms that bug 867 lists as open, and a `RANGE` or `GROUPS` offset in a statement that reports refuse. The importer would have to accept each, which was not attempted. A tie-breaking key in the text is no alternative: an `ORDER BY` cannot name the table's order above `DISTINCT`, a set operation or a subquery that omits it.
- **Tests.** `direct_evaluation_ties`, of which `limit_in_percent` is expected to fail.
