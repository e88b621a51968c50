// Searches the syntax trees and bound plans that DuckDB serializes as JSON.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace tercet {

// The objects in the syntax tree or plan `tree` whose `key` is `value`.
std::vector<const nlohmann::json*> ListNodes(const nlohmann::json& tree, const char* key, const char* value);
// Whether `sql` has written `cast`, a node of its plan.
bool IsExplicitCast(const nlohmann::json& cast, const std::string& sql);
// The lower-case name of the type that `sql` has written in the explicit `cast`. Empty if it has a precision.
std::string FindUnsizedTypeName(const nlohmann::json& cast, const std::string& sql);

}  // namespace tercet
