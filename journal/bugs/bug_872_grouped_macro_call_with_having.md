# Bug 872: a group key that is a macro call was refused beside some HAVING clauses

- **Found by** an independent test of the fix of bug 846, by a model. That fix caused it.
- **Symptom.** With `same(a) AS a`, three valid queries were refused: a subquery with `SELECT same(g) ... GROUP BY 1 HAVING same(g) > 0`; `same(l.g) AS g ... GROUP BY same(l.g) HAVING g > 0`; and `sum(amount) AS g ... GROUP BY same(g) HAVING sum(g) > 0`.
- **Cause.** In the first, the output became `coalesce(g)`, but not the call in HAVING. In the others, `MarkUnmatchedGroupKeys` took the name for ambiguous, although the alias is the key itself, or the name is inside an aggregate.
- **Fix.** A last level of expansion writes every call that expands to a column as `coalesce(column)`, which DuckDB binds as it binds the call. It replaces the refusal of an ambiguous HAVING. The other two queries have their text of 0.3.0 again.
- **Tests.** `grouped_macro_calls` and `ExpansionTest.KeepsAGroupedCallApartFromItsColumn`.
- **Cost.** None beyond that of bug 846.
