// A cheaper form of a statement, which a task runs first.
#pragma once

#include <functional>

#include "plan/plan.h"

namespace tercet {

// A plan that has the rows of `plan` or raises an error, after which the caller runs `plan` itself. It omits
// TRY, compares DECIMALs in 64 instead of 128 bits and dates without converting them to timestamps, and
// evaluates repeated subexpressions once. The nodes for which `is_stored` holds are kept as they are. Returns
// `plan` if nothing changes.
PlanPtr BuildSpeculativePlan(const PlanPtr& plan, const std::function<bool(const PlanPtr&)>& is_stored);

}  // namespace tercet
