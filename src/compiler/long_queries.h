// Lets the queries with the longest chains of rounds start first, in a batch that is bound by its links.
//
// Queries that share operations share a stage, so a chain that follows it would begin only after most of the
// batch's traffic, and end on idle links. Such queries get a copy of the shared operations instead.
#pragma once

#include <vector>

#include "plan/batch_plan.h"

namespace tercet {

// The program of `outputs`, which are indexed by QueryPlan::output of the accepted `queries`. The links carry
// `bytes_per_round` in the time of one round.
Program FinishBatch(const ProgramBuilder& builder, const std::vector<ValueId>& outputs,
                    const std::vector<QueryPlan>& queries, uint64_t bytes_per_round);

}  // namespace tercet
