// Names a likely cause of a plan's refusal that its operators do not show.
#pragma once

#include <string>

#include "plan/plan.h"

namespace tercet {

// A line to append to the refusal of the plan of the `imported` query. May be empty.
std::string GetRefusalNote(const PlanPtr& imported);

}  // namespace tercet
