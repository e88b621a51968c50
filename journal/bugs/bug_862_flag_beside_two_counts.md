# Bug 862: a summed flag beside two conditional counts marked a single row

- **Found by** the model that fixed [bug 861](bug_861_several_summed_flags.md), while looking for the same mistake elsewhere.
- **Symptom.** `count(*) - count_if(stage = 2) - count_if(stage = 3) - sum(is_stage1)` counted the only loan in none of these stages, under default terms. So did several flags beside a condition, DOUBLE and DECIMAL flags, and a flag under a `FILTER`.
- **Cause.** The guard listed the combinations that leak: one flag with one condition, several flags with a constant.
- **Fix.** One test replaces both lists, and withholds unless it finds evidence (`lineage/summed_flags.h`). It groups the rows by the conditions. Each sum or difference of flags needs a cell in which several customers differ from each constant, or no cell with just one.
- **Rejected.** A cell per signed sum of 4 flags and 6 conditions: tens of thousands. Making such queries detail: every average of a column with few values is a flag beside a count, and in a table of 256 rows every column is one. Testing against any constant: each group of two rows has a single deviating row.
- **What remains.** Larger undeclared constants and weights other than 1 between flags are knowledge of the recipient, which [the claim](../guard_allow_list.md#what-the-claim-leaves-out) leaves out.
- **Cost.** No query becomes detail. With conditions, one more grouping. A harmless answer is withheld if a flag is nearly constant and its deviating rows are alone in their cells, unless it is nearly always 0. On 900 rows and a loaded machine, reports with one or two flags took 0.8 to 1.8 times as long, and those with three or four 1.3 to 3.7 times, since fractional columns now count.
- **Tests.** `guarded_declared_keys.flag_beside_two_counts_marks_single_row` and `.any_flags_beside_any_counts_mark_single_row`, `AggregateGuardTest.NoCountsCancelASummedFlag`.
