# Bug 892: a rule removed groups with few NULLs, and nobody was told

- **Found by** a model that read the code of the disclosure rules, and confirmed on running nodes.
- **Symptom.** `count(*), avg(fee)` had no row for a large group in which one contributor's fee was NULL. `approve` named only the minimum of contributors.
- **Cause.** The rule rightly judges the cell `fee IS NULL`, but no disclosure described it.
- **Fix.** `approve` and `explain` name each nullable column of a ruled table that is counted or averaged beside another count, and the remedy (`DescribeRemovalByNulls`). The answer cannot say so: that would show the NULL.
- **Test.** `ruled_reports.removal_by_nulls_is_described`.
