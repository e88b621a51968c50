// Bounds the memory that DuckDB does not count towards its limit: the values that a quantile, mad or mode
// collects, and the index of a DISTINCT window function (journal/local_memory.md).
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "plan/plan.h"

namespace tercet {

// A query for the number of those bytes that the operator of `node` needs, or std::nullopt if it needs none.
// It may stop counting above `max_byte_count`. `format_input` returns the query of the node's input.
std::optional<std::string> FormatUntrackedBytesQuery(const PlanPtr& node,
                                                     const std::function<std::string()>& format_input,
                                                     uint64_t max_byte_count);

}  // namespace tercet
