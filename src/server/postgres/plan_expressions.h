// Reads DuckDB's serialized plan of a statement, for the decisions about its parameters.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "plan/public_database.h"

namespace tercet::postgres {

nlohmann::json BindPlan(PublicDatabase& database, const std::string& sql);
// False if `plan` is an error.
bool IsBoundPlan(const nlohmann::json& plan);
// The objects in `plan` whose expression_class is `name`.
std::vector<const nlohmann::json*> ListExpressions(const nlohmann::json& plan, const char* name);

}  // namespace tercet::postgres
