// Rewrites aggregations with few groups so that tasks can pre-aggregate them. Otherwise all rows of a group
// go to one task, which for GROUP BY an owner column is the owner's whole table.
//
//   avg(x)                    ->  average(sum(x), count(x))
//   f(DISTINCT x) GROUP BY g  ->  f(x) GROUP BY g over (GROUP BY g, x), joined with the other calls on g
//   median(x) GROUP BY g      ->  likewise, from the running sum of count(*) GROUP BY g, x
//   mode(x), first(x ORDER BY y)  ->  likewise, from row number 1 of those counts, or of the rows
//   mad(x)                    ->  median(abs(x - median(x)))
#pragma once

#include "local/query/size_estimator.h"
#include "local/query/two_phase_aggregation.h"

namespace tercet {

PlanPtr DecomposeAggregates(const PlanPtr& plan, SizeEstimator& estimator, ColumnAllocator& allocator);

}  // namespace tercet
