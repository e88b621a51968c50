// Lays out the large input of a join with few rows by the join key, for secure/joins/search_join.cc.
#pragma once

#include "compiler/lowering/key_planner.h"

namespace tercet {

// Whether `node` is a join that can search one of its inputs.
bool CanSearch(PlanAnalyzer& analyzer, const PlanPtr& node);

// `indexes`, and one for each such local input of `plan` that they lack.
std::vector<PlannedIndex> AddSearchIndexes(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                           std::vector<PlannedIndex> indexes);

}  // namespace tercet
