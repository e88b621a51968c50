// Lets the oblivious index of a composite key extend that of its first column, which other queries of the
// batch may sort anyway (secure/composite_grouping.h).
#pragma once

#include <vector>

#include "compiler/lowering/key_planner.h"

namespace tercet {

// Canonical: each owner's distinct values of the first column of `origin`.
PlanPtr ListPrefixes(const Federation& federation, KeyOrigin origin);

// Sets PlannedIndex::prefix_index where `decisions` choose to, and appends the indexes that it refers to.
void AddPrefixIndexes(PlanAnalyzer& analyzer, std::vector<PlannedIndex>& indexes, Decisions& decisions);

}  // namespace tercet
