// Estimates the memory of the public values that a compilation or its plan holds. The estimates depend only
// on the values, so they are equal at all organizations.
#pragma once

#include <cstdint>
#include <span>

#include "plan/batch_plan.h"

namespace tercet {

uint64_t CountConstantBytes(std::span<const SqlValue> values);
// Of the Values operators and the expressions of `plan`.
uint64_t CountConstantBytes(const PlanPtr& plan);
// Of the program's constants, the owners' relations and the domains of the outputs.
uint64_t CountConstantBytes(const BatchPlan& plan);

}  // namespace tercet
