// Chooses the key indexes of a query, by cost, and their partition counts across a batch.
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
};

// A local subplan occurs in at most one of the results.
std::vector<PlannedIndex> PlanKeyIndexes(PlanAnalyzer& analyzer, const PlanPtr& plan);

// Gives indexes that have a key list in common the same partition count, so that they share their inputs.
// The key lists of such a class have about `partition_rows` rows per partition together.
void AssignPartitionCounts(PlanAnalyzer& analyzer, const std::vector<PlannedIndex*>& indexes,
                           uint64_t partition_rows);

size_t ChoosePartitionCount(uint64_t row_count, uint64_t partition_rows);

}  // namespace tercet
