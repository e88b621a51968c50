# Bug 835: kind `adbc` failed on an ENUM, and changed four forms of values

- **Found by** an independent test of the clients, by a model.
- **Symptom.** With DuckDB's driver, a table with an ENUM gave exit code 3. An infinite TIMESTAMP_S became 1969, a TIMETZ lost its offset, and the largest UHUGEINT became -1. From any source, the text `["M\u00fcller"]` became the VARCHAR[] `[Mu00fcller]`.
- **Cause.** PyArrow builds no dictionary with unsigned indexes from Python values. The driver's export of those types is lossy, and Parquet has no seconds. DuckDB's cast to a nested type drops each backslash inside quotes.
- **Fix.** The schema comes from arrays of NULLs. A query finds such values of DuckDB, and they are refused. `FormatExactnessCheck` refuses a quoted member with an escape other than of a quote, a slash or a backslash.
- **Test.** `test_duckdb_value_is_unchanged_or_refused`, `CsvConversionTest.RefusesAnEscapeThatTheCastOfANestedValueWouldDrop`.
- **Cost.** Not measured: one more scan per column of those types. They are refused inside nested types whatever their values. JSON with such escapes needs a VARCHAR column.
