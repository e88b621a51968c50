# Bug 764: a PostgreSQL `numeric` got the rules of a text

- **Found by** an independent test of the clients and sources, by a model.
- **Symptom.** 1.500 was refused for a DECIMAL(18,2), and 9007199254740993 was rounded for a DOUBLE.
- **Cause.** The server prints it, and in a text 1.500 may mean 1500.
- **Fix.** A value with three decimal digits gets a fourth. For a DOUBLE or FLOAT, a query in the same transaction looks for a value that would be rounded.
- **Test.** `test_numeric_converts_by_its_value`.
- **Cost.** Not measured: one more scan per such column and reader. A quotient with 20 digits needs a cast in a view.
