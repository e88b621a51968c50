// Quantiles from the counts of distinct values. Unlike DuckDB's own quantiles, these operators can be
// pre-aggregated, and obey its memory limit.
#pragma once

#include "local/query/two_phase_aggregation.h"

namespace tercet {

bool IsCountableQuantile(const AggregateCall& call);

// `counts` has the groups, a value and its row count. Appends the number of the group's rows up to that
// value, and the number of those that are not NULL.
PlanPtr AccumulateCounts(const PlanPtr& counts, ColumnAllocator& allocator);

// The groups of `positions`, a result of AccumulateCounts, in new columns, and then the quantile `call` of
// `type`.
PlanPtr SelectQuantile(const PlanPtr& positions, const AggregateCall& call, const SqlType& type,
                       ColumnAllocator& allocator);

}  // namespace tercet
