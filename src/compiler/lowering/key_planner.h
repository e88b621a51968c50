// Chooses the key indexes of a query by cost.
//
// For each secret join and aggregate, from the leaves up, it traces the key columns down to the local
// subplans. If each of those can be laid out by that key, they become parts of one index. An operator
// whose inputs have no common index falls back to a sort, so a missed index costs bytes only (I8).
#pragma once

#include <vector>

#include "compiler/lowering/keyed_relation.h"

namespace tercet {

struct PlannedIndex {
  std::vector<KeyedRelation> relations;
  size_t partition_count = 1;
  // Key lists of other queries that are sorted together with those of `relations`.
  std::vector<PlanPtr> other_key_lists;
};

// A local subplan occurs in at most one of the results.
std::vector<PlannedIndex> PlanKeyIndexes(PlanAnalyzer& analyzer, const PlanPtr& plan);

}  // namespace tercet
