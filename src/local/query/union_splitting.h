// Moves decomposable aggregations below unions, so that each branch can share the scan of its own table.
//
//   Aggregate(f(Union(a, b)))  becomes  Combine(Union(Aggregate(f(a)), Aggregate(f(b))))
//
// where f consists of filters, projections and inner joins with public relations.
#pragma once

#include "catalog/federation.h"
#include "local/query/two_phase_aggregation.h"

namespace tercet {

PlanPtr SplitAggregatedUnions(const PlanPtr& plan, const Federation& federation, ColumnAllocator& allocator);

}  // namespace tercet
