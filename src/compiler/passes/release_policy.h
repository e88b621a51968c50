// The check of final outputs that complements the owners' approval (I7).
#pragma once

#include <string>

#include "plan/plan.h"
#include "plan/properties.h"

namespace tercet {

// Throws UserError if `query` outputs a column that is hidden from `recipient` without aggregating it, or
// grouped by its table's unique key, unless the table sets allow_row_level_release. `query` is the imported
// query, so that the verdict does not depend on the passes.
void CheckReleasePolicy(const Query& query, const std::string& recipient, PlanAnalyzer& analyzer);

}  // namespace tercet
