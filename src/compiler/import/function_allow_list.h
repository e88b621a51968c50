// The functions that a query may call. Each is deterministic, has no side effects, and does not depend on
// the clock, the time zone, settings or row order.
#pragma once

#include <string>

namespace tercet::importer {

// Both map DuckDB's name of a function to the one name that plans use for it and its aliases. Both throw
// UserError for a function that is not allowed.
std::string ResolveScalarFunction(const std::string& name);
std::string ResolveAggregateFunction(const std::string& name);

}  // namespace tercet::importer
