# Bug 685: DOUBLE rounding released nearly every row under default terms

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** A subquery computed `(amount + 1e30 * k) - 1e30 * k`, with `k` 0 or 1 in each pair of loans. Its sum per pair gave 1,798 of 1,800 amounts.
- **Cause.** The guard took DOUBLE `+` and `-` for linear, but rounding gave a row the weight 0. A constant term hid that from the count of nonzero arguments (bug 688).
- **Fix.** An argument is one hidden column under conditions, with at most one constant factor (`lineage/summand.h`). The tracer of linear forms, and the cells for NULL tests, arguments, `OR` and variances, left the allow-list. [The argument](../guard_allow_list.md) fits a page.
- **Failed or rejected.** Keeping exact `+` and `-` would have left bug 688 open.
- **Tests.** `guarded_values.rounded_weight_lists_all_rows`, `AggregateGuardTest.AnArgumentIsOneColumn`, `upgrade_to_shorter_allow_list.unfinished_guarded_batch`.
- **Cost.** `sum(x - y)`, variances, `bool_and`, `bool_or` and computed labels need `--allow-detail`.
