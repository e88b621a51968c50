# Bug 807: two counts mark the only customer with two rows (open)

- **Found by** an independent test of the guard's cells, by a model.
- **Symptom.** `SELECT score ... GROUP BY 1 HAVING count(*) > count(DISTINCT borrower)` gives the score of the only borrower with two loans.
- **Cause.** The difference counts repeated rows, which form no cell.
- **Fix.** None yet. Such a cell would withhold ordinary reports; see bug 809.
- **Test.** `guarded_lookups_and_counts.distinct_count_marks_repeated_customer` is expected to fail.
