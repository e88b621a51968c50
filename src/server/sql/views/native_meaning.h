// The meaning that DuckDB gives to macros, as the judge of their expansion as text.
//
// DuckDB parses a query and each body on their own, and substitutes syntax trees. An expansion is right if
// DuckDB parses it as the tree that this substitution gives.
#pragma once

#include <map>
#include <set>
#include <string>

#include "server/isolation/isolated_call.h"
#include "server/sql/views/definition.h"

namespace tercet {

enum class ExpansionVerdict { kEqual, kDifferent, kUnparsable };

// By macro, the byte offsets in its body at which DuckDB substitutes an argument.
using ParameterOffsets = std::map<std::string, std::set<size_t>>;

struct ExpansionJudgment {
  ExpansionVerdict verdict = ExpansionVerdict::kEqual;
  ParameterOffsets parameter_offsets;  // empty if a body does not parse
};

extern const IsolatedFunction kJudgeExpansion;

// Compares `expanded_sql` with `sql` under `macros`. Throws UserError if only `expanded_sql` parses, or if a
// table of a macro could capture a column of its argument. Uses a child process, and may throw
// EnvironmentError.
ExpansionJudgment JudgeExpansion(const std::string& sql, const Definitions& macros,
                                 const std::string& expanded_sql);

}  // namespace tercet
