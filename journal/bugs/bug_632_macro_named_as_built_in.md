# Bug 632: a macro could take the name of `date` or `ifnull`

- **Found by** an independent test of the clients, by a model.
- **Symptom.** Storing such a macro changed the text of approved queries.
- **Cause.** DuckDB's parser and binder resolve some names that `duckdb_functions()` lacks, and the catalog adds others.
- **Fix.** Those names are reserved too. A stored macro that the parser would not call fails the check of bug 626.
- **Test.** `definition_names.names_that_duckdb_resolves_itself`.
- **Cost.** None.
