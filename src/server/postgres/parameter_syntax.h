// What DuckDB's syntax tree says about the types of a statement's parameters.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "server/sql/json_tree.h"

namespace tercet::postgres {

// The expressions of which a parameter is a direct operand.
struct ParameterSyntax {
  std::string cast_type = "UNKNOWN";     // DuckDB's type ID
  size_t cast_count = 0;                 // of the casts to one type
  std::set<std::string> function_names;  // also of operators that have another operand than parameters
};

size_t GetParameterIndex(const nlohmann::json& parameter);
// By the parameter's index.
std::map<size_t, ParameterSyntax> ListParameterSyntax(const nlohmann::json& syntax_tree);

// PostgreSQL assumes that an untyped operand has the type of the other operand. DuckDB does so only in scalar
// comparisons. This states the rule to its binder: `amount * $1` becomes `amount * coalesce($1, amount)`.
// Returns whether `syntax_tree` changed. The result is only bound, never executed.
bool TieParametersToOperands(nlohmann::json& syntax_tree);
// Multiplies by 1.0 the calls that can be integers in DuckDB but never are in PostgreSQL, such as `extract`.
// Returns whether `syntax_tree` changed. The result is only bound, too.
bool WidenIntegerCalls(nlohmann::json& syntax_tree);

}  // namespace tercet::postgres
