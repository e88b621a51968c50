# Bug 929: an answer table merges columns whose labels differ in case

- **Found by** an independent test of the clients, by a model.
- **Symptom.** One date's `PIVOT` column `Aa` was shown under the latest date's `AA`. Likewise for the name of `count(*) FILTER (label = 'Aa')`.
- **Cause.** Names were matched as identifiers, although these contain values.
- **Fix.** The case must be equal in a name that contains a label of a `PIVOT`, and within the strings of an expression's name. The other date has NULL.
- **Test.** `answer_table_columns.labels_that_differ_in_case`.
