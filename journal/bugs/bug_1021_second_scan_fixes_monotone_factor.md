# Bug 1021: a second scan of the table fixed the column of a monotone factor

- **Found by** an independent test of the latest fixes, by a model. A regression of the partial fix of [bug 950](bug_950_function_beside_similar_column.md).
- **Symptom.** Under `bank = { min_count = 3 }` and `--allow-detail`, `sum(ead * exp(-rate)), sum(balance)` over a self-join, grouped by the other scan's `rate`, showed one bank's difference of `ead` and `balance`.
- **Cause.** `ListSingleUseColumns` counted reads by column ID, and another scan has other IDs.
- **Fix.** It returns no column if two inputs of one operator scan the table.
- **Cost.** Over two scans, such a report loses its row as in bug 950, even if the second scan does not read `rate`.
- **What remains.** A linear factor is still trusted to vary ([bug 949](bug_949_weights_hide_contributor.md)).
- **Test.** `ruled_case_weights.second_scan_hides_no_difference`.
