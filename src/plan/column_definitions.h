// The columns that one node of a plan computes.
#pragma once

#include <utility>
#include <vector>

#include "plan/plan.h"

namespace tercet {

// The expression of each column that `plan` defines without a call. A column of a Union has one per input.
std::vector<std::pair<ColumnId, ExpressionPtr>> ListDefinitions(const PlanPtr& plan);

}  // namespace tercet
