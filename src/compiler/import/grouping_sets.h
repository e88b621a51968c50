// Expands GROUPING SETS, ROLLUP and CUBE into a Union of Aggregates.
//
//   Union(Project(Aggregate[a, b](input)), Project(Aggregate[a](Aggregate[a, b](input))), ...)
//
// If every call is decomposable, the coarser sets re-aggregate the shared finest one, as in Gray et al.,
// "Data Cube" (1997). Otherwise each set aggregates the shared input.
#pragma once

#include <vector>

#include "compiler/import/plan_builder.h"

namespace tercet::importer {

struct GroupingSets {
  std::vector<ExpressionPtr> groups;
  std::vector<TypedCall> calls;
  std::vector<std::vector<size_t>> sets;                // indexes into `groups`
  std::vector<std::vector<size_t>> grouping_functions;  // the arguments of each GROUPING(), likewise
};

// Outputs the groups, the calls, then the GROUPING() values.
PlanPtr ExpandGroupingSets(PlanBuilder& builder, const PlanPtr& input, const GroupingSets& grouping);

}  // namespace tercet::importer
