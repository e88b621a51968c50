// Where a node's values come from, and who may see them.
#pragma once

#include "plan/properties.h"

namespace tercet {

using Organizations = std::set<std::string>;

struct Visibility {
  Organizations rows;                         // may see everything that decides which rows exist
  std::map<ColumnId, Organizations> columns;  // subsets of `rows`
};

// Applies I3: a value is visible to those who may see all that affects it. Annotations cover distinct values
// only, so whatever depends on the number or order of rows is visible to a sole owner at most. `inputs`
// belong to the inputs of `plan`.
Visibility ComputeVisibility(const PlanPtr& plan, const std::vector<const Visibility*>& inputs,
                             PlanAnalyzer& analyzer);

// See PlanAnalyzer::TraceOrigins.
std::set<KeyOrigin> TraceColumnOrigins(const PlanPtr& plan, const std::vector<ColumnId>& columns,
                                       const Catalog& catalog);

}  // namespace tercet
