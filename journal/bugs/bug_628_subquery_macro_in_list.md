# Bug 628: a scalar subquery inside `IN (...)` became a set

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `NOT IN (macro())` kept all rows, although the value was NULL.
- **Cause.** The grammar reads a subquery in any number of parentheses as a set.
- **Fix.** As for bug 626.
- **Test.** `ExpansionTest.KeepsAValueWhereParenthesesMeanSomethingElse`.
- **Cost.** Such a query has a new text, and needs a new approval.
