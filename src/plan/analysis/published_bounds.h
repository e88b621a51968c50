// Adds the bounds that owners have published for approved queries to a node's dependency graph.
#pragma once

#include "plan/analysis/dependency_graph.h"
#include "plan/properties.h"

namespace tercet {

// `graph` is DeriveDependencies of `plan`. Does nothing if Catalog::size_bounds is empty.
void AddPublishedBounds(const PlanPtr& plan, PlanAnalyzer& analyzer, DependencyGraph& graph);

}  // namespace tercet
