// Evaluates a subexpression that several expressions of an operator have only once per row.
#pragma once

#include "local/query/two_phase_aggregation.h"

namespace tercet {

// Moves them from the Project or Aggregate `node` into Project nodes below it. One that occurs only under
// conditions stays in place.
PlanPtr ExtractCommonSubexpressions(const PlanPtr& node, ColumnAllocator& allocator);

}  // namespace tercet
