# Bug 870: an extreme of a function of a DOUBLE group key saw one zero

- **Found by** an independent test of the fix of bug 845, by a model.
- **Symptom.** With 0.0 and -0.0 in `profit`, `min(1 / profit) ... GROUP BY profit` gave `inf`. `max`, `bool_and` and `bool_or` were wrong too.
- **Cause.** An owner's partial aggregation took any expression of its group columns to be constant in a group.
- **Fix.** An expression that reads the sign of a zero is aggregated.
- **Test.** `equal_values_that_differ.extremes_of_sign_of_zero`.
