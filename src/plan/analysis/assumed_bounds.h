// Row bounds for many-to-many joins whose proven bound is unaffordable. They follow from public metadata
// (I2), but data can exceed them, which fails the query. Only code that checks the rows may use them.
#pragma once

#include "plan/properties.h"

namespace tercet {

// Whether limits.max_bytes suffices to form and aggregate `pair_count` pairs by sorts across partitions.
bool CanAffordPairs(const Limits& limits, uint64_t pair_count);

// The rows that a join of `input_row_count` rows is padded to: `proven_bound`, or fewer by
// limits.max_join_expansion.
uint64_t AssumeJoinBound(const Limits& limits, uint64_t proven_bound, uint64_t input_row_count);

// The rows that `owner` pads the local `plan` to, before the padding of partitions.
uint64_t BoundSharedRows(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::string& owner);

}  // namespace tercet
