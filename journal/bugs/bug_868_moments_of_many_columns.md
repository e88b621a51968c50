# Bug 868: the moments of many columns of an answer table exceed the memory limit

- **Found by** an independent test of the fix of bug 774, by a model.
- **Symptom.** `avg` and `stddev` of 120 `DOUBLE` columns of 10 rows failed with `54000`. Those of 60 columns passed, and release 0.3.0 answers both. Hundreds of `arg_max` calls failed too.
- **Cause.** The importer adds calls with a `FILTER`, and DuckDB's memory for those is quadratic in the number of calls.
- **Fix.** `MoveFiltersIntoArguments` writes the filter of a sum, a count or a `first` as a `CASE`. Both moments of 240 columns now pass.
- **Test.** `answer_table_compatibility.moments_of_many_columns`.
