# Bug 617: a Delta column of another letter case was read as NULLs

- **Found by** comparing Arrow's matching of names with Spark's.
- **Symptom.** All values of `amount` were NULL if a data file named it `AMOUNT`.
- **Cause.** Arrow matches names exactly, and fills a missing column with NULLs.
- **Fix.** Each file is read by its own spelling of the columns.
- **Test.** `test_delta_column_may_have_another_letter_case_in_a_data_file`.
