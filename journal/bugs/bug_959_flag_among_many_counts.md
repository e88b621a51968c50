# Bug 959: a flag beside a distinct count marked one customer among many counts

- **Found by** an independent test of the fix of [bug 923](bug_923_overlapping_flags.md), by a model.
- **Symptom.** Under default terms and beside three conditional counts, `count(*) - count(DISTINCT customer) - sum(is_repeat)` counted the only customer without a first loan.
- **Cause.** Of more than 5 counts and flags, the guard combined only pairs.
- **Fix.** It also combines each pair of a distinct count and a flag with the count of all rows (`ListTriples`). [Bug 960](bug_960_flags_among_many_counts.md) is the remainder.
- **Cost.** Four more tests per such pair, in the existing grouping.
- **Test.** `guarded_flag_among_counts.flag_beside_five_counts`.
