# Bug 809: several counts of nullable columns are withheld (open)

- **Found by** an independent test of the guard's cells, by a model.
- **Symptom.** Counts of three columns with 10% NULLs are withheld, those of five are detail, and so are four sums under three exclusive conditions. 0.3.0 released them.
- **Cause.** The fixes of bugs 788 and 790 form a cell for each combination of conditions, including rare and impossible ones.
- **Fix.** None yet. Those fixes stay, since their leaks are worse than these refusals.
- **Tests.** `guarded_lookups_and_counts.completeness_report_is_withheld` and `exclusive_filters_exceed_cell_limit` are expected to fail.
