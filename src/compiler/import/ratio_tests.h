// A disclosure rule's test of the pairs of weighted_totals.h.
#pragma once

#include <vector>

#include "compiler/import/weighted_totals.h"

namespace tercet {

// The `groups` of `input`, except those in which one of `pairs` has one ratio, the least or greatest of its
// cell, in all rows of most contributors, and some but fewer than `min_count` deviate. All `pairs` have the
// same predicates.
PlanPtr FindGroupsWithVaryingRatios(std::vector<ExpressionPtr> groups, const PlanPtr& input,
                                    const PlanColumn& contributor, uint64_t min_count,
                                    const std::vector<TotalPair>& pairs, ColumnId& next_id);

}  // namespace tercet
