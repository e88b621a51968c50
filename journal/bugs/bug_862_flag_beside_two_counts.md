# Bug 862 (open): a summed flag beside two conditional counts marks a single row

- **Found by** the model that fixed [bug 861](bug_861_several_summed_flags.md), while looking for the same mistake elsewhere.
- **Symptom.** `count(*) - count_if(stage = 2) - count_if(stage = 3) - sum(is_stage1)` counts the only loan in none of these stages, under default terms.
- **Cause.** The guard compares one flag with one count's condition, and several flags with a constant. It does not combine several conditions with a flag, several flags with a condition, or flags of a DOUBLE or fractional type.
- **Attempt.** The fix of bug 861 covers the smaller combinations. One cell for each signed sum of 4 flags and 6 conditions would make tens of thousands; that was not built. Making `flag = 1` a condition of the counts was rejected in [bug 825](bug_825_summed_flag.md).
- **Workaround.** Approve `count_if(flag = 1)` instead of `sum(flag)`, or declare the flag BOOLEAN.
- **Test.** `guarded_declared_keys.flag_beside_two_counts_marks_single_row`, expected to fail.
