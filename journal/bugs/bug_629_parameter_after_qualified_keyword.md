# Bug 629: a parameter after `t.from` was not substituted

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `costs(5)` read the column `fee` instead of its argument.
- **Cause.** The classifier took a word after a dot for a clause's keyword.
- **Fix.** A word after a dot, `AS` or `$` is a name. The check of bug 626 refuses any other missed parameter.
- **Test.** `ExpansionTest.KeepsAValueWhereParenthesesMeanSomethingElse`.
- **Cost.** Such a query has a new text, and needs a new approval.
