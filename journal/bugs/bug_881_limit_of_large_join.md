# Bug 881: `LIMIT` does not end a large join of answer tables (open)

- **Found by** an independent test of the fixes of answer tables and CSV files, by a model.
- **Symptom.** A self-join of 90,000 rows on one value with `LIMIT 10` fails with `57014`. Release 0.3.0 answers in 0.4 s.
- **Cause.** By reading: since bug 863 each table is an ordered subquery, so the `LIMIT` selects the first of all joined rows.
- **Attempts.** None yet. The fix of bug 863 stays, since that bug changed answers silently.
- **Test.** `answer_table_compatibility.limit_of_many_to_many_join`, an expected failure.
