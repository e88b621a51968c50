// Sends the rows of both local inputs of a band or expansion join to the partition of their join key's hash.
//
// The join then sorts each partition by itself. The padding of a partition follows from a bound on the rows
// per key, so the layout applies only where that bound is small (I2).
#pragma once

#include "secure/inputs/keyed_relation.h"
#include "secure/key_index.h"

namespace tercet {

struct Copartitioning {
  KeyedRelation relation;  // its key begins with partitioning.key
  JoinPartitioning partitioning;
  uint64_t max_rows_per_key = 1;
  size_t partition_count = 1;  // of both inputs
  bool is_assumed = false;     // nothing proves `max_rows_per_key`, but no other plan is affordable
};

// std::nullopt unless the local `input` is an input of such a join of `plan`, directly or through lookups.
std::optional<Copartitioning> FindCopartitioning(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                                 const PlanPtr& input, uint64_t partition_rows);

// True if `node` is a band join whose inputs a key index would split into too many blocks.
bool PrefersBandJoin(PlanAnalyzer& analyzer, const PlanPtr& node);

bool IsCopartitioned(PlanAnalyzer& analyzer, const PlanPtr& plan, const PlanPtr& input);

}  // namespace tercet
