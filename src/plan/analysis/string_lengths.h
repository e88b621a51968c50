// The length of a computed string or list, given the bounds of its arguments.
#pragma once

#include <vector>

#include "plan/plan.h"
#include "plan/value_bounds.h"

namespace tercet {

// The length assumed for a string without a rule, in bytes.
inline constexpr size_t kDefaultMaxStringLength = 256;
// No string of DuckDB is longer.
inline constexpr size_t kMaxStringLength = UINT32_MAX;

// Sets max_length and is_length_assumed of `result`, the bounds of `call`, and the range if it is a list.
// `call` has the type VARCHAR, or a type of TypeKind::kOther.
void BoundResultLength(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments,
                       ValueBounds& result);

// Likewise for string_agg or list over at most `row_count` values with the bounds `argument`.
void BoundConcatenationLength(const AggregateCall& call, const ValueBounds& argument, const BigInt& row_count,
                              ValueBounds& result);

}  // namespace tercet
