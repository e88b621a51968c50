// Recognizes the key of a full join's output, which is the COALESCE of its two inputs' keys.
#pragma once

#include <array>
#include <optional>

#include "plan/plan.h"

namespace tercet {

// The left and the right column, if `plan` is a full join that equates the two arguments of the COALESCE
// `expression`.
std::optional<std::array<ColumnId, 2>> FindCoalescedKey(const PlanPtr& plan, const ExpressionPtr& expression);

}  // namespace tercet
