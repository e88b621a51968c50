#include "compiler/import/ordering.h"

#include <algorithm>

#include "compiler/import/correlation.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/properties.h"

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

bool IsListing(const Relation& relation) {
  return ((relation.is_listing_order && !relation.order.empty()) || HasAtMostOneRow(relation.plan)) &&
         ListScannedColumns(relation.plan).empty();
}

Relation ConcatenateListings(PlanBuilder& builder, const std::vector<Relation>& listings) {
  const size_t column_count = listings.front().columns.size();
  size_t key_count = 0;
  for (const Relation& listing : listings) key_count = std::max(key_count, listing.order.size());
  std::vector<PlanPtr> inputs;
  inputs.reserve(listings.size());
  for (const Relation& listing : listings) {
    std::vector<ExpressionPtr> outputs = listing.columns;
    outputs.push_back(MakeConstant(BigInt(inputs.size()), kBigintType));
    if (listing.is_listing_order)
      std::ranges::transform(listing.order, std::back_inserter(outputs), &SortKey::expression);
    outputs.resize(column_count + 1 + key_count, MakeConstant(BigInt(0), kBigintType));
    inputs.push_back(builder.AddProject(listing.plan, std::move(outputs)));
  }
  Relation result = MakeRelation(builder.AddUnion(std::move(inputs)));
  for (size_t index = column_count; index < result.columns.size(); ++index)
    result.order.push_back({result.columns[index]});
  result.is_listing_order = true;
  result.columns.resize(column_count);
  return result;
}

PlanPtr MoveOrderKeysFirst(PlanBuilder& builder, const Relation& listing) {
  std::vector<ExpressionPtr> outputs;
  for (const SortKey& key : listing.order) FindOrAppend(outputs, key.expression);
  for (const ExpressionPtr& column : MakeColumns(listing.plan->columns)) FindOrAppend(outputs, column);
  return builder.AddProject(listing.plan, std::move(outputs));
}

void RankUnshareableOrder(PlanBuilder& builder, Relation& relation) {
  const auto is_unshareable = [](const SortKey& key) {
    return key.expression->type.kind == TypeKind::kOther;
  };
  if (std::ranges::none_of(relation.order, is_unshareable) || HasPlaceholder(relation.plan) ||
      builder.GetAnalyzer().GetPlacement(relation.plan).placement != Placement::kPublic)
    return;
  relation.plan = builder.AddWindow(
      relation.plan, {.order = relation.order, .calls = {{.call = {Function::kRank}}}}, {kBigintType});
  relation.order = {{MakeColumn(relation.plan->columns.back())}};
}

std::vector<SortKey> GetOrderWithinGroups(PlanAnalyzer& analyzer, const Relation& input,
                                          const std::vector<ExpressionPtr>& groups,
                                          const ExpressionPtr& value) {
  if (input.order.empty() || HasPlaceholder(input.plan)) return input.order;
  const auto is_determined = [&](const ExpressionPtr& expression) {
    return ContainsEqual(groups, expression) ||
           analyzer.IsDetermined(input.plan, GetPlainColumns(groups), GetColumns(expression));
  };
  if ((value != nullptr && is_determined(value)) ||
      std::ranges::all_of(input.order, is_determined, &SortKey::expression))
    return {};
  return input.order;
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
