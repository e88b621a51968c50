# Bug 897: a grouped macro call was taken for the column that it expands to

- **Found by** a developer, a model, while comparing the expansions of bug 872 with DuckDB's macros.
- **Symptom.** With `same(a) AS a`, `SELECT same(id) AS k, sum(amount) AS id ... GROUP BY 1 HAVING id > 1` filtered by the column instead of the sum. So did `GROUP BY k`. `ROLLUP (same(id), id)` had one key instead of two.
- **Cause.** The check of bug 846 saw only the calls that GROUP BY spells out, and only HAVING.
- **Fix.** It also sees the outputs that a position or an alias names, and grouping sets. These queries get the last level of expansion of bug 872.
- **Tests.** `grouped_macro_calls.alias_beside_key_by_position` and `ExpansionTest.KeepsAGroupedCallApartFromItsColumn`.
- **Cost.** The affected queries have a new text, and need a new approval.
