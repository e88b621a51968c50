// Lays out a local subplan so that rows with an equal secondary key are adjacent.
//
// An owner numbers the rows of each key, and cuts them into runs of at most kMaxRunRows. A run goes to the
// partition of its hash, so the padding does not depend on the rows per key (I2). Only one row per run then
// crosses partitions on the way to or from the key's index (journal/key_runs.md).
#pragma once

#include "compiler/lowering/key_planner.h"
#include "secure/secure_context.h"

namespace tercet {

// The padding of a partition grows with the square root of this number.
inline constexpr uint64_t kMaxRunRows = 16;

struct KeyRuns {
  // Its key is the secondary key, the run's number, and a position. The first two select the partition.
  KeyedRelation rows;
  KeyedRelation runs;        // by the secondary key and the run's number
  ExpressionPtr is_run_end;  // over the columns of rows.key_list
};

// The secondary key of `indexes` by which the local `plan` is laid out in runs, or no columns.
std::vector<ColumnId> ChooseRunKey(SecureContext& context, const PlanPtr& plan,
                                   const std::vector<PlannedIndex>& indexes);

KeyRuns LayOutInRuns(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<ColumnId>& key);

// A bound on the runs of `owner`.
uint64_t CountRuns(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<ColumnId>& key,
                   const std::string& owner);

}  // namespace tercet
