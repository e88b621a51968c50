# Bug 898: a text parameter is rounded after it passes through a subquery

- **Found by** an independent test of the clients, by a model.
- **Symptom.** With pgJDBC's `setString("1.5")`, `WITH p AS (SELECT ? AS k) ... WHERE quantity = k` matched the quantity 2. Likewise `1.504` matched 1.50, and a text with a time of day matched its date.
- **Cause.** The parameter stays text, and DuckDB converts a text column to the type of the other operand. `FractionTracer` followed a fraction only through `DECIMAL`s and timestamps.
- **Fix.** It also follows texts and `DOUBLE`s through columns and the functions that keep their digits, and counts a time of day in a text. Such a statement gets `42P18`.
- **Failed attempt.** The cast of `date(k)` has no location in the plan, nor has that of `JOIN ... USING`. Taking each such cast of a text for intended, if the statement had any `date(` call, let `USING` drop a time of day. The check now binds the statement with a `CAST` for each call.
- **Tests.** `indirect_parameters.text_through_cte` and `text_beside_date_call`.
