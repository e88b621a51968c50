# Bug 233: a parameter's declared width is lost (open)

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `sum(quantity * ?)` with pgJDBC's `setLong(1000000000)` fails with an overflow, although an INTEGER times a BIGINT fits. The answer is DuckDB's for the submitted text.
- **Cause.** A number becomes a literal of bare digits.
- **Fix.** None. `?::BIGINT` avoids it, and the error recommends a cast.
- **Rejected or failed.** Not built: a cast on every literal would end all standing approvals of statements with integer parameters, and would make psycopg's small integers, which it declares as `smallint`, overflow sooner.
- **Test.** `typed_parameters.bigint_factor` and `typed_parameters.numeric_factor`, expected to fail.
- **Cost.** None.
