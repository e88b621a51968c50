// LIKE and GLOB for generated SQL. DuckDB's own matchers recurse once per wildcard and backtrack through all
// of them, so a pattern can overflow the stack or take exponential time. These give the same results with
// constant memory, in at most text length times pattern length steps.
#pragma once

#include "common/duckdb_api.h"

namespace tercet {

inline constexpr const char* kLikeFunctionName = "tercet_like";               // (text, pattern)
inline constexpr const char* kLikeEscapeFunctionName = "tercet_like_escape";  // (text, pattern, escape)
inline constexpr const char* kGlobFunctionName = "tercet_glob";               // (text, pattern)

// Adds these functions to the database of `connection`. Throws DuckDbError.
void RegisterPatternFunctions(duckdb_api::Handle connection);

}  // namespace tercet
