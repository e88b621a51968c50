// Searches the syntax trees and bound plans that DuckDB serializes as JSON.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "server/sql/sql_tokens.h"

namespace tercet {

// The objects in the syntax tree or plan `tree` whose `key` is `value`.
std::vector<const nlohmann::json*> ListNodes(const nlohmann::json& tree, const char* key, const char* value);
// Whether `sql` has written `cast`, a node of its plan.
bool IsExplicitCast(const nlohmann::json& cast, const std::string& sql);
// Whether `cast` is an output of a SELECT that a position or an alias refers to, as in `GROUP BY 1`. It then
// has the location of that reference, so that IsExplicitCast is false.
bool IsReferencedCast(const nlohmann::json& cast, const std::string& sql);
// The casts in `syntax_tree`, that of `sql`, from which DuckDB has bound `cast`: the written one, and the
// equal ones of the same SELECT, as in an output and its GROUP BY expression. Empty if `cast` is implicit.
std::vector<const nlohmann::json*> ListWrittenCasts(const nlohmann::json& syntax_tree,
                                                    const nlohmann::json& cast, const std::string& sql);
// The token of `sql` that names the type of the explicit `cast`. Empty if that type has a precision.
SqlToken FindUnsizedTypeName(const nlohmann::json& cast, const std::string& sql);

}  // namespace tercet
