// Moves projections up and merges them into the operators that use their columns.
#pragma once

#include "plan/plan.h"

namespace tercet {

// Returns a plan with the outputs of `plan` in which joins, filters and aggregates are adjacent. A Project
// remains at the root, below a Union, Window or Sort, on the NULL-supplying side of a join, and where its
// expressions can fail or are too large to copy. `plan` is a tree in which no two columns share an id unless
// one passes the other through (see CopyWithFreshIds).
PlanPtr InlineProjections(const PlanPtr& plan);

}  // namespace tercet
