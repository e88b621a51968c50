# Bug 864: joins on answer tables became quadratic

- **Found by** an independent test of the fix of bug 638, by a model.
- **Symptom.** On 270,000 rows, `FROM a, b WHERE a.id = b.id + 1` and an `ASOF` join without an equality exceeded 60 s.
- **Cause.** DuckDB pushes no conjunct that can fail through the projections of a printed plan. An `ASOF` join used `count(*) FILTER` over a running frame, which DuckDB counts anew for each row.
- **Failed attempt.** Omitting the printer's `OFFSET 0` left the cross product, because of those projections.
- **Fix.** `MoveComparisonsIntoJoins` makes such a comparison a join condition. If that statement fails on the data, the unchanged plan runs, so a row that a join removes still raises no error. The printer writes the count as `count(CASE ...)`, for reports too.
- **Test.** `answer_table_compatibility.large_joins`, `condition_fails_only_on_joined_rows`.
- **Cost.** Such a statement runs twice if it fails on the data.
