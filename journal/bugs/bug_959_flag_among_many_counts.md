# Bug 959: a flag beside a distinct count marked one customer among many counts

- **Found by** an independent test of the fix of [bug 923](bug_923_overlapping_flags.md), by a model.
- **Symptom.** Under default terms and beside three conditional counts, `count(*) - count(DISTINCT customer) - sum(is_repeat)` counted the only customer without a first loan.
- **Cause.** Of more than 5 counts and flags, the guard combined only pairs.
- **Fix.** Such a query is detail. A first fix also combined each pair of a distinct count and a flag with the count of all rows, and left [bug 960](bug_960_flags_among_many_counts.md).
- **Cost.** As for that bug.
- **Test.** `guarded_flag_among_counts.flag_beside_five_counts`.
