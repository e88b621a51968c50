# Bug 796 (open): an average shows how many values are NULL

- **Found by** the model that fixed [bug 790](bug_790_count_of_column.md), while looking for the same mistake elsewhere.
- **Symptom.** `GROUP BY score HAVING count(*) > round(sum(fee) / avg(fee))` gives the score of the only loan without a fee, under default terms.
- **Cause.** An average's divisor is `count(x)`, but forms no cell. By the code, neither does the difference between a sum of 0 and of NULL.
- **Fix.** None yet. `CheckArgumentColumn` in `lineage/cells.cc` could treat an average as it does a count. That withholds a plain `count(*), avg(x)` whenever one group has a single NULL, and was not tried.
- **Test.** `guarded_cells.average_marks_single_null`, expected to fail.
