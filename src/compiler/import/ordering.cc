#include "compiler/import/ordering.h"

#include <algorithm>

#include "plan/plan_rewriting.h"

namespace tercet::importer {

PlanPtr RemoveOrder(const PlanPtr& plan) {
  if (plan->GetIf<Project>() != nullptr) return ReplaceInputs(plan, {RemoveOrder(plan->inputs[0])});
  const auto* sort = plan->GetIf<Sort>();
  return sort != nullptr && !sort->limit && sort->offset == 0 ? plan->inputs[0] : plan;
}

PlanPtr ApplyLimit(const PlanPtr& plan, std::optional<uint64_t> limit, uint64_t offset) {
  if (!IsOrdered(plan)) return MakeNode(Sort{{}, limit, offset}, {plan}, plan->columns);
  if (plan->GetIf<Project>() != nullptr)
    return ReplaceInputs(plan, {ApplyLimit(plan->inputs[0], limit, offset)});
  Sort sort = *plan->GetIf<Sort>();
  if (sort.limit) limit = std::min(limit.value_or(UINT64_MAX), *sort.limit - std::min(*sort.limit, offset));
  sort.limit = limit;
  sort.offset += offset;
  return MakeNode(std::move(sort), plan->inputs, plan->columns);
}

}  // namespace tercet::importer
