# Bug 190: an approved LIKE with very many wildcards crashes a worker (open)

- **Found by** an independent test of the fixes to the clients, by a model.
- **Symptom.** With 500,000 wildcards and a column as the operand, the owner's worker dies at every retry until the batch is cancelled.
- **Cause.** DuckDB's LIKE recurses once per `%`. Bug 78's child process only compiles, so it evaluates only constant operands.
- **Fix.** Not attempted yet. A limit on constant patterns alone would miss patterns that come from the data, which need a guard in the owner's statement.
- **Test.** `long_patterns.many_wildcards`, which is expected to fail.
