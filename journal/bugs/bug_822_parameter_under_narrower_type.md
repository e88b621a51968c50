# Bug 822: `$1::FLOAT` and the default of `lag` rounded a parameter

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `x * $1::FLOAT` with 1234567.89 used 1234567.875. `lag(x, 1, $1)` dropped the fraction or the time of day that the type of `x` lacks.
- **Cause.** `FLOAT` has 64 bits in PostgreSQL and 32 in DuckDB, but only `NUMERIC` was known to differ. The check of implicit casts knew only `DECIMAL`s.
- **Fix.** A value that `FLOAT` would round gets `42P18`; `REAL` means 32 bits in both. The check of bug 804 covers every cast to an exact type, and counts a time of day as a fraction of a `DATE`.
- **Test.** `changing_answer_tables.parameter_under_narrower_type`.
- **Cost.** A child process for a `TIMESTAMP` parameter with a time of day.
