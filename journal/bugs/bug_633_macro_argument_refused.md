# Bug 633: valid macro arguments were refused

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `bound => 4` and `current_date` counted as unqualified columns.
- **Cause.** The check used a short list of keywords, and knew only `:=`.
- **Fix.** It now reads the argument's syntax tree, and `=>` names an argument.
- **Test.** `ExpansionTest.KeepsAValueWhereParenthesesMeanSomethingElse`.
- **Cost.** None.
