// The range of a cast's or function's result, given the bounds of its arguments.
#pragma once

#include <optional>
#include <vector>

#include "plan/expression.h"
#include "plan/value_bounds.h"

namespace tercet {

// The first argument of `call` in lower case, such as the unit of date_trunc. Empty unless it is a constant.
std::string GetUnitName(const ExpressionPtr& call);
// The name of the field that `call` would extract from its last argument.
std::string GetFieldName(const ExpressionPtr& call);

// For a result of an exact type, ignoring overflow. std::nullopt if the function has no rule.
std::optional<Range> ComputeResultRange(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments);
// True if `call` extracts a field, such as the quarter, from a date or timestamp that cannot be infinite.
bool IsFieldOfFiniteDate(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments);

// True for round or trunc of a DECIMAL to a power of ten beyond its precision. DuckDB then returns 0, even
// for NULL.
bool RemovesAllDigits(const ExpressionPtr& call);

}  // namespace tercet
