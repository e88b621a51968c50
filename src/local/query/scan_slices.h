// Divides the shared scans of one bucket over several tasks (journal/hot_keys_and_stragglers.md).
//
//   without slices:  bucket task: wide(narrow(segment))
//   with slices:     slice task i: narrow(rows i of segment)  ->  bucket task: wide(all narrow rows)
//
// A narrow plan is a partial aggregation, so any division of its rows gives the same result, also one that
// divides the rows of a single key.
#pragma once

#include <string>
#include <vector>

#include "local/query/stage_plan.h"

namespace tercet {

// A range of the rows of one segment.
struct ScanSlice {
  std::string table;
  IndexRange rows;
};

// The scan whose rows `narrow_plan` aggregates, or null if these do not come directly from a segment.
PlanPtr FindSliceableScan(const StagePlan& plan, const PlanPtr& narrow_plan);

// The slices of task `bucket` of a SQL stage. They cover the segments of all of the stage's sliceable scans,
// or there are none. A segment is sliced if a hot key makes it larger than the others, or if the first
// partitions wait for it.
std::vector<ScanSlice> ListSlices(const StagePlan& plan, const LocalStage& stage, size_t bucket);

// The materializations that a slice of `table` evaluates, as indexes in LocalStage::materializations.
std::vector<size_t> ListSlicedMaterializations(const LocalStage& stage, const std::string& table);

}  // namespace tercet
