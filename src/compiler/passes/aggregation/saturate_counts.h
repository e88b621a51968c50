// Lets the owners share min(n, 2) instead of a partial count n of which only 0, 1 and "more" matter:
//
//   Filter(total = 1)                       Filter(total = 1)
//     Aggregate(g; SUM(n) AS total)   ->      Aggregate(g; SUM(n) AS total)
//       owners' counts n                        Project(LEAST(m, 2) AS n) over the owners' counts m
//
// The column then has two planes, which secure/operators/saturating_sum.h adds up.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr SaturateCounts(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
