// Rewrites an imported query into the normal form that the lowering expects (docs/compiler.md).
#pragma once

#include <set>
#include <string>
#include <vector>

#include "plan/decisions.h"
#include "plan/plan.h"
#include "plan/properties.h"

namespace tercet {

// Runs the passes in order, except `disabled_passes`, and verifies the plan after each. The result has the
// rows, the order and the column types of `query`. It depends on public metadata alone.
Query OptimizeQuery(Query query, PlanAnalyzer& analyzer, const std::set<std::string>& disabled_passes,
                    Decisions& decisions);
// With the default of every decision.
Query OptimizeQuery(Query query, PlanAnalyzer& analyzer, const std::set<std::string>& disabled_passes = {});

// The passes that can be disabled without leaving a plan that the lowering refuses as unsupported.
std::vector<std::string> ListOptionalPasses();

}  // namespace tercet
