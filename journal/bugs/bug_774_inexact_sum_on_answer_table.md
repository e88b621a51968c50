# Bug 774: sums of DOUBLEs on answer tables were not exact

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** Ten times 0.1 gave 0.9999999999999999, where a report gives 1.
- **Cause.** As for bug 638.
- **Fix.** That of bug 638, whose compilation includes `ExpandAllDoubleSums`.
- **Test.** `answer_table_meaning.sum_of_doubles`, `answer_table_meaning.equal_to_reports`.
- **Cost.** Such sums and moments use wide integers. Over a `RANGE` offset they are refused, as in a report.
