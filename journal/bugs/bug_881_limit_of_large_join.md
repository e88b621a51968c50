# Bug 881: `LIMIT` does not end a large join of answer tables

- **Found by** an independent test of the fixes of answer tables and CSV files, by a model.
- **Symptom.** A self-join of 90,000 rows on one value with `LIMIT 10` failed with `57014`. Release 0.3.0 answers in 0.4 s.
- **Cause.** Since bug 863 each table is an ordered subquery, so the `LIMIT` selects the first of all joined rows, and DuckDB visited each of them.
- **Rejected.** Dropping the order would bring back bug 863. A semi join that finds the first left rows with a match is itself quadratic under a condition such as `a.id > b.id`.
- **Fix.** `MaterializeLimitedJoins` bisects the length of a prefix of the leftmost input, with counts that stop early, until the join has enough rows and at most 10 million more. It stores the first rows of that join, and checks their number.
- **Cost.** A join below a `LIMIT` is evaluated up to twice more if it has fewer than 10 million rows.
- **Test.** `answer_table_compatibility.limit_of_many_to_many_join`.
