#include "compiler/import/ordering.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet::importer {

PlanPtr RestoreOrder(const Relation& relation) {
  if (relation.order.empty() || IsOrdered(relation.plan)) return relation.plan;
  return MakeNode(Sort{relation.order}, {relation.plan}, relation.plan->columns);
}

Relation ProjectKeepingOrder(PlanBuilder& builder, const Relation& input,
                             std::vector<ExpressionPtr> outputs) {
  const size_t output_count = outputs.size();
  std::vector<size_t> key_indexes;
  key_indexes.reserve(input.order.size());
  for (const SortKey& key : input.order) key_indexes.push_back(FindOrAppend(outputs, key.expression));
  Relation result = MakeRelation(builder.AddProject(input.plan, std::move(outputs)));
  result.order = input.order;
  result.is_listing_order = input.is_listing_order;
  for (size_t index = 0; index < key_indexes.size(); ++index)
    result.order[index].expression = result.columns[key_indexes[index]];
  result.columns.resize(output_count);
  return result;
}

Relation MakeListing(PlanPtr plan) {
  Relation listing = MakeRelation(std::move(plan));
  listing.order = {{listing.columns.back()}};
  listing.is_listing_order = true;
  listing.columns.pop_back();
  return listing;
}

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
