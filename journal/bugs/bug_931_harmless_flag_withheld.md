# Bug 931: a rare or redundant flag beside a small cell was withheld

- **Found by** an independent test of the guard and the disclosure rules, by a model. A regression of the fix of [bug 862](bug_862_flag_beside_two_counts.md).
- **Symptom.** `count(*), count_if(stage = 3), count_if(product = 'mortgage')` was released with one mortgage in stage 3, but withheld beside `sum(is_fraud)`, or beside a flag that equals `stage = 3`.
- **Cause.** Every constant fits a cell of one row, so the flag passed for one that counts can cancel.
- **Fix.** Beside `count(*)`, and without conditions on the flags, two cases add nothing to what the guard tests anyway. If only 0 fits each large cell, a cancelling combination is 0 in all of them, and so everywhere. A flag that one condition determines is a combination of two counts.
- **What remains.** A sum of two such flags can still withhold a harmless answer.
- **Tests.** The cases of `harmless_summed_flags`.
