// DuckDB computes a remainder of DECIMAL operands whose common type exceeds 38 digits as a DOUBLE, but keeps
// NULL as its result for a zero divisor. Its plan is that of a DOUBLE remainder, whose result is then NaN.
#pragma once

#include "compiler/import/bound_json.h"

namespace tercet::importer {

// The member that marks such a call.
inline constexpr const char* kDecimalRemainderKey = "is_decimal_remainder";

// Marks those calls in `plan`. Its `syntax_tree` tells the user's casts to DOUBLE from the binder's.
void MarkDecimalRemainders(Json& plan, const Json& syntax_tree);

}  // namespace tercet::importer
