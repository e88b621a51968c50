# Bug 774: sums of DOUBLEs on answer tables are not exact

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** Ten times 0.1 gives 0.9999999999999999, where a report gives 1.
- **Cause.** As for bug 638.
- **Open.** No fix has been tried. That of bug 638 would end it.
- **Test.** `answer_table_meaning.sum_of_doubles`, expected to fail.
