// Orders the queries of a large batch into tiers, each of which gets its own stages (mpc/planning/tiers.h).
//
// Without tiers, queries that share operations share a stage, so the cheapest one ends with the most
// expensive one, and a long chain of rounds starts only after most of the batch's traffic. Cheap queries come
// first, and so does a query whose rounds would otherwise outlast the batch (journal/query_tiers.md).
#pragma once

#include <vector>

#include "plan/batch_plan.h"

namespace tercet {

// The tier of each accepted query, by QueryPlan::output. The links carry `bytes_per_round` in the time of one
// round.
std::vector<uint32_t> AssignQueryTiers(const std::vector<QueryPlan>& queries, uint64_t bytes_per_round);
// For tests, whose batches are too small for several tiers.
std::vector<uint32_t> DrawQueryTiers(size_t query_count, uint64_t seed);

}  // namespace tercet
