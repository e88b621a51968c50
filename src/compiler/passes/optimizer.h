// Rewrites an imported query into the normal form that the lowering expects (docs/compiler.md).
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "plan/decisions.h"
#include "plan/plan.h"
#include "plan/properties.h"

namespace tercet {

// What one pass made of one plan.
struct PassRun {
  PlanPtr result;
  ColumnId next_column_id = 0;
  std::vector<std::pair<Decision, size_t>> choices;  // each decision that it reached, with its alternative
};

// By the index of the pass and its input. The trials of one query run only the passes that a changed decision
// affects.
using PassCache = std::map<std::pair<size_t, PlanPtr>, std::vector<PassRun>>;

// Runs the passes in order, except `disabled_passes`, and verifies the plan after each. The result has the
// rows, the order and the column types of `query`. It depends on public metadata alone.
Query OptimizeQuery(Query query, PlanAnalyzer& analyzer, const std::set<std::string>& disabled_passes,
                    Decisions& decisions, PassCache* cache = nullptr);
// With the default of every decision.
Query OptimizeQuery(Query query, PlanAnalyzer& analyzer, const std::set<std::string>& disabled_passes = {});

// The passes that can be disabled without leaving a plan that the lowering refuses as unsupported.
std::vector<std::string> ListOptionalPasses();

}  // namespace tercet
