// A series index has a key of two columns, of which the second has a small range, such as a customer and a
// day.
//
// Its rows go to the partition of the first column, and are sorted by that column's number and the second
// column. A later window by the first column then needs no sort, and an aggregate by it reduces runs of
// adjacent rows. In return, partitions need more padding (journal/key_runs.md).
#pragma once

#include "compiler/lowering/key_planner.h"

namespace tercet {

// The most keys of one owner's `key_list` that agree on its first column.
uint64_t BoundSeriesLength(PlanAnalyzer& analyzer, const PlanPtr& key_list);

// Sets PlannedIndex::is_series where the first key column is a secondary key of the same rows.
void ChooseSeriesIndexes(PlanAnalyzer& analyzer, std::vector<PlannedIndex>& indexes, Decisions& decisions);

}  // namespace tercet
