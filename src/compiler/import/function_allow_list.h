// The functions that a query may call. Each is deterministic, has no side effects, and does not depend on
// the clock, the time zone, settings or row order.
#pragma once

#include <string>
#include <vector>

#include "plan/expression.h"

namespace tercet::importer {

// Both map DuckDB's name of a function to the one name that plans use for it and its aliases. Both throw
// UserError for a function that is not allowed.
std::string ResolveScalarFunction(const std::string& name);
std::string ResolveAggregateFunction(const std::string& name);

// Throws UserError if a private value could choose the size of the result of the scalar function `name`.
// DuckDB allocates such a result whatever its memory limit, and the stall would be visible to others.
void CheckArguments(const std::string& name, const std::vector<ExpressionPtr>& arguments);

}  // namespace tercet::importer
