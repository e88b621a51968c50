# Bug 901: a headerless CSV file that has its partition's column was stored shifted

- **Found by** an independent test of the clients, by a model.
- **Symptom.** Under `--no-header`, `17,2027-01-08,EUR,` in `day=2027-01-08/` was stored with the date as its currency and `EUR` in the next column, with exit code 0, if the last column was NULL in all rows. Release 0.3.0 does the same.
- **Cause.** The directory's column is omitted from the expected fields, and the empty last field counted as a trailing separator.
- **Failed attempt.** Refusing only if the first row is valid with all columns. A date in an undeclared spelling, such as `08JAN27`, would still be shifted.
- **Fix.** A surplus field needs `--trailing-separator` if a partition's column precedes one of the file's.
- **Test.** `CsvLostRowsTest.RefusesAHeaderlessFileThatMayHaveThePartitionColumn`.
- **Cost.** Such a file whose rows do end with a separator needs that declaration.
