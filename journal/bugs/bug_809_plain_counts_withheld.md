# Bug 809: several counts of nullable columns were withheld

- **Found by** an independent test of the guard's cells, by a model.
- **Symptom.** Counts of three columns with 10% NULLs were withheld, those of five were detail, and so were four sums under three exclusive conditions. 0.3.0 released them.
- **Cause.** The fixes of bugs 788 and 790 form a cell for each combination of conditions, including rare and impossible ones.
- **Fix.** A small cell of the counts withholds nothing if no linear combination of them can isolate it (`CellCounter::TestCountCells`, argued in [the allow-list](../guard_allow_list.md#the-argument)). Up to 6 conditions may divide the counts. A combination that matches one operand with different constants is no cell.
- **Rejected.** Testing only each count and each two: `count(*) - count(a) - count(b)` marks the only row that has neither column.
- **Cost.** One more count per cell. Counts of 7 nullable columns are still detail, since the cells double with each.
- **Tests.** `guarded_lookups_and_counts.completeness_report_is_withheld`, `five_counts_are_an_aggregate` and `exclusive_filters_exceed_cell_limit`; `AggregateGuardTest.ASmallCellOfCountsIsHarmlessIfNoCombinationIsolatesIt` and `OnlyExclusiveConditionsFormNoCell`.
