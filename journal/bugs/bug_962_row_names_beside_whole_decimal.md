# Bug 962: a rounding error in a DECIMAL without a scale shifted a file with row names

- **Found by** an independent test of the fix of [bug 934](bug_934_trailing_separator_after_id_refused.md), by a model.
- **Symptom.** Rows such as `1,205,3300.0000000000005,6.5,` below four names were stored with the row name as the ID, with exit code 0, if the amount is a `DECIMAL(15,0)`.
- **Cause.** `HasInexactInteger` took such a column for an integer, so pandas' rounding error excluded the reading with a row name.
- **Fix.** Only an integer type excludes that reading.
- **Test.** `row_names_with_whole_decimal.rounding_error_without_scale`.
- **Cost.** A file with trailing separators needs `--trailing-separator` if only a `DECIMAL` without a scale tells the two readings apart.
