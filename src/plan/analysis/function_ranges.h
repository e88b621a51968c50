// The range and the length of a cast's or function's result, given the bounds of its arguments.
#pragma once

#include <optional>
#include <vector>

#include "plan/expression.h"
#include "plan/value_bounds.h"

namespace tercet {

// For a result of an exact type, ignoring overflow. std::nullopt if the function has no rule.
std::optional<Range> ComputeResultRange(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments);
// For a VARCHAR result, in bytes. std::nullopt if the function has no rule.
std::optional<size_t> ComputeResultLength(const ExpressionPtr& call,
                                          const std::vector<ValueBounds>& arguments);
// True if `call` extracts a field, such as the quarter, from a date or timestamp that cannot be infinite.
bool IsFieldOfFiniteDate(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments);

}  // namespace tercet
