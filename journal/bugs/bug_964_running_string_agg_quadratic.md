# Bug 964: a running `string_agg` on an answer table takes quadratic time

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** `string_agg(x, '') OVER (ORDER BY k)` over 60,000 rows got `57014`, where release 0.3.0 takes 0.7 s. A fix of bug 867 caused it.
- **Cause.** The imported call has an `ORDER BY` that breaks ties, so DuckDB sorts each row's frame.
- **Fix.** DuckDB evaluates a running `RANGE` frame as written, unless the statement has a corrected form.
- **Cost.** Such a statement can again lose the order of a joined table among peers (bug 867). Beside a corrected form the time is still quadratic; a `ROWS` frame avoids both. The fix of bug 992 has replaced this one, and has neither cost.
- **Tests.** `running_string_agg`.
