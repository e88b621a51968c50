#include "plan/column_definitions.h"

#include <algorithm>

#include "plan/plan_rewriting.h"

namespace tercet {

std::vector<std::pair<ColumnId, ExpressionPtr>> ListDefinitions(const PlanPtr& plan) {
  std::vector<std::pair<ColumnId, ExpressionPtr>> definitions;
  if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr)
    std::ranges::copy(GetDefinitions(plan), std::back_inserter(definitions));
  if (plan->GetIf<Union>() == nullptr) return definitions;
  for (const PlanPtr& input : plan->inputs)
    std::ranges::copy(MapColumnsByIndex(plan, input), std::back_inserter(definitions));
  return definitions;
}

}  // namespace tercet
