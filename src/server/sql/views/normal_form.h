// Removes from DuckDB's syntax trees the differences that parentheses make without changing a meaning.
#pragma once

#include <nlohmann/json.hpp>

namespace tercet {

// `coalesce(expression)`, which has its value, but is never the position or the alias of an output.
nlohmann::json WrapExpression(nlohmann::json expression, const nlohmann::json& alias);

// Queries with equal results of this have equal meanings. The result is only for that comparison.
nlohmann::json MakeNormalForm(nlohmann::json query);

}  // namespace tercet
