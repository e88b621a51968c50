// The value bounds of a node's outputs.
#pragma once

#include "plan/properties.h"

namespace tercet {

// Uses `analyzer` for the inputs of `plan`.
BoundsByColumn ComputeColumnBounds(const PlanPtr& plan, PlanAnalyzer& analyzer);

}  // namespace tercet
