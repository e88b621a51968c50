# Bug 755: SQLite's driver rounded the numbers of a mixed column

- **Found by** an independent test of the sources, by a model.
- **Symptom.** 1234567.89 became 1234568 if its column also had a text, and 9007199254740993 was rounded beside a REAL.
- **Cause.** The driver converts a column to one type, and prints a REAL with 7 digits.
- **Fix.** After the read, a query looks for such a value in each column.
- **Test.** `test_sqlite_column_is_refused_if_its_driver_would_round_a_number`. Both values were also tried with the driver itself, which no environment of the project has.
- **Cost.** Not measured: one more scan per column.
