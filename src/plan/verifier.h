// Structural checks of plans.
#pragma once

#include <string_view>

#include "catalog/catalog.h"
#include "plan/plan.h"

namespace tercet {

// Throws InternalError, naming `producer`, unless every node has the inputs and outputs that its operator
// defines, every column reference resolves with its type, and predicates and CASE branches are well typed.
void VerifyPlan(const PlanPtr& plan, const Catalog& catalog, std::string_view producer);

}  // namespace tercet
