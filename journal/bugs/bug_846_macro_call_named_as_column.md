# Bug 846: a macro call without an alias took a column's name

**Found by** an independent test of the compiler, by a model. With `same(a) AS a`, `SELECT id FROM (SELECT same(id), -id AS id ...)` read the first output. NATURAL JOIN and UNION BY NAME matched it too, and after `GROUP BY same(id)`, `HAVING id > 1` read the column instead of an alias.

**Cause.** DuckDB names an output before it expands a macro. The expansion `((id))` is a column, and has its name. The check of expansions ignored these names, and so did its rule for `ORDER BY same(id)` after a join with USING.

**Fix.** Such an output becomes `coalesce(id)`, unless it is in the outermost query and its name can mean nothing else there. The ambiguous HAVING was refused until [bug 872](bug_872_grouped_macro_call_with_having.md).

**Tests.** `ExpansionTest.GivesACallWithoutAliasNoColumnName` and `.RefusesATextThatDuckDbReadsDifferently`.

**Cost.** The affected queries have a new text, and need a new approval. One that read the output by the column's name needs an alias.
