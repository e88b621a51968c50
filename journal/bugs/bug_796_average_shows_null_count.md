# Bug 796: an average showed how many values are NULL

- **Found by** the model that fixed [bug 790](bug_790_count_of_column.md), while looking for the same mistake elsewhere.
- **Symptom.** `GROUP BY score HAVING count(*) > round(sum(fee) / avg(fee))` gave the score of the only loan without a fee, under default terms.
- **Cause.** An average's divisor is `count(x)`, but formed no cell. Nor did the rows that keep a sum from being NULL, nor a NULL below `ELSE 0`.
- **Fix.** Every call has one test for the rows in which its argument is not NULL (`FindNullTest` in `lineage/cells.cc`). It divides the counts for a count or an average, and is a cell for a sum.
- **Rejected.** Doing so only if the query also has `sum(x)`: the divisor also follows from the average alone, as the denominator that makes it a whole number. With `count(*) = 600` and up to 9 NULLs, that gave the exact divisor in 991 of 1,000 random trials.
- **Cost.** `count(*), avg(x)` is withheld if one customer of a group has all its NULLs, as `count(*), count(x)` is. `avg(x)` without another count is not. A sum of a nullable column has one more cell.
- **Tests.** `guarded_cells.average_marks_single_null`, `AggregateGuardTest.NoNullMarksAGroup`.
