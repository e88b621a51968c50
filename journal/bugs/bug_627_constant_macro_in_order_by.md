# Bug 627: a constant macro in `ORDER BY` became a column position

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `ORDER BY scenario()` with the body 2 sorted by the second output. A body that is a column could name an alias likewise.
- **Cause.** The parser drops parentheses, and the binder classifies a term before it expands a macro.
- **Fix.** The normal form of bug 626 marks such terms of `ORDER BY`, `GROUP BY` and `DISTINCT ON`, so the expansion uses `coalesce`.
- **Failed attempt.** An independent test of the fix, by a model, found that a constant key of `ROLLUP` was then no longer NULL in the total, which is now refused. It also found valid macros that were refused, since the normal form lacked three of the parser's foldings.
- **Test.** `ExpansionTest.KeepsAValueWhereParenthesesMeanSomethingElse`.
- **Cost.** Such a query has a new text, and needs a new approval.
