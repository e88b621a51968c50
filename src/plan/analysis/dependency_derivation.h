// Derives a node's functional dependencies and distinct counts from those of its inputs.
#pragma once

#include <vector>

#include "plan/analysis/dependency_graph.h"
#include "plan/properties.h"

namespace tercet {

// `inputs` are the graphs of the inputs of `plan`. Counts come from manifests, declarations and the query's
// constants, never from private rows (I2).
DependencyGraph DeriveDependencies(const PlanPtr& plan, std::vector<DependencyGraph> inputs,
                                   PlanAnalyzer& analyzer);

}  // namespace tercet
