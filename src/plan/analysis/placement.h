// Decides which nodes each owner can evaluate alone, in cleartext.
#pragma once

#include "plan/properties.h"

namespace tercet {

// Uses `analyzer` for the inputs of `plan`.
NodePlacement ComputePlacement(const PlanPtr& plan, PlanAnalyzer& analyzer);

}  // namespace tercet
