# Bug 861: a count minus several summed flags marked a single row

- **Found by** an independent test of the fixes of the guard and the rules, by a model.
- **Symptom.** `count(*) - sum(is_stage1) - sum(is_stage2)` and `count_if(stage <> 2) - sum(is_stage1)` marked the group of the only loan in neither stage, under default terms.
- **Cause.** The fix of [bug 825](bug_825_summed_flag.md) tested one column at a time, and ignored the conditions of the counts.
- **Fix.** Beside a count, the sums and differences of integer columns with at most 256 values have cells for the rows in which they are not 1, and not -1. Each such column has one for the rows in which it differs from a count's condition, and beside `count(*)` from its negation (`AppendFlagMismatches`).
- **Replaced** by the fix of [bug 862](bug_862_flag_beside_two_counts.md).
- **Cost.** Two more cells per cell of such a difference, and up to two per column and conditional count. They do not count toward the limit of 100, so no report becomes detail.
- **Tests.** `guarded_declared_keys.several_flags_mark_single_row`, `AggregateGuardTest.NoNullMarksAGroup`.
