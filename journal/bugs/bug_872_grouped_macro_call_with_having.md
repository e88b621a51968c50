# Bug 872: a group key that is a macro call is refused beside some HAVING clauses (open)

- **Found by** an independent test of the fix of bug 846, by a model. That fix caused it.
- **Symptom.** With `same(a) AS a`, three valid queries are refused: a subquery with `SELECT same(g) ... GROUP BY 1 HAVING same(g) > 0`; `same(l.g) AS g ... GROUP BY same(l.g) HAVING g > 0`; and `sum(amount) AS g ... GROUP BY same(g) HAVING sum(g) > 0`.
- **Cause.** By reading: in the first, `MayNameOutput` turns the output into `coalesce(g)`, but not the call in HAVING. In the others, `MarkUnmatchedGroupKeys` takes the name for ambiguous, although the alias is the key itself, or the name is inside an aggregate.
- **Fix.** None tried yet. Writing the column in place of the call avoids it.
- **Test.** The three cases of `grouped_macro_calls` are expected to fail.
