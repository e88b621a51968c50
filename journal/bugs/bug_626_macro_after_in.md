# Bug 626: `x IN parameter` became an equality test

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `loans_in('EUR,USD')` gave NULL for 300.
- **Cause.** The expander put each argument in parentheses, which after `IN` form a list. It guessed each token's role, nothing checked the result, and `tercet reference` shared it.
- **Fix.** `JudgeExpansion` lets DuckDB parse the query and each body, substitutes the syntax trees as DuckDB's binder does, and compares the result with the parsed expansion. If they differ, the doubtful replacements become `coalesce(...)`, and the query is refused unless the trees then agree. A text that was right keeps its bytes, and so its approvals. `tercet reference` now runs the unexpanded file with native definitions; only a query with a sum of DOUBLEs or a moment still needs the checked expansion there.
- **Rejected.** Comparing bound plans: a view and its CTE bind to different plans, templates do not bind, and `revoke` has no catalog. The binder's part is small, and is in `normal_form.cc`.
- **Test.** `ExpansionTest.KeepsAValueWhereParenthesesMeanSomethingElse` and `RefusesATextThatDuckDbReadsDifferently`.
- **Cost.** One child process per distinct statement with a macro. A body that DuckDB cannot parse, such as `INTERVAL parameter DAY`, is refused.
