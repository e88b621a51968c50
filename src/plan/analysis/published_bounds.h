// Adds the bounds that owners have published for approved queries to a node's dependency graph.
#pragma once

#include "plan/analysis/dependency_graph.h"
#include "plan/properties.h"

namespace tercet {

// `graph` is DeriveDependencies of `plan`. Does nothing if Catalog::size_bounds is empty.
void AddPublishedBounds(const PlanPtr& plan, PlanAnalyzer& analyzer, DependencyGraph& graph);

// A bound on the Euclidean norm of the row counts per value of `key`, or kUnbounded. By the triangle
// inequality it is at most the sum of the owners' norms.
uint64_t BoundGroupSizeNorm(const PlanPtr& plan, const std::vector<ExpressionPtr>& key,
                            PlanAnalyzer& analyzer,
                            const std::optional<std::string>& only_owner = std::nullopt);

}  // namespace tercet
