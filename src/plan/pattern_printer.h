// Prints LIKE, ILIKE and GLOB as calls of the functions of common/pattern_matching.h.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plan/expression.h"

namespace tercet {

// `arguments` is the SQL of those of `call`. Returns std::nullopt for any other function, and for a constant
// pattern with which DuckDB's own matcher does not backtrack.
std::optional<std::string> PrintPatternMatch(const Expression& call, std::vector<std::string> arguments);

}  // namespace tercet
