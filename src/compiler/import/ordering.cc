#include "compiler/import/ordering.h"

#include <algorithm>

#include "compiler/import/correlation.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/properties.h"
#include "plan/signed_zero.h"

namespace tercet::importer {
namespace {

// Whether the query alone lists the rows of `relation`, in a known order.
bool IsListing(const Relation& relation) {
  return ((relation.order_source == OrderSource::kListing && !relation.order.empty()) ||
          HasAtMostOneRow(relation.plan)) &&
         ListScannedColumns(relation.plan).empty();
}

// The innermost operand that the value of `expression` determines.
ExpressionPtr StripInjectiveCalls(const ExpressionPtr& expression) {
  if (IsLosslessCast(expression) ||
      (expression->kind == ExpressionKind::kCast && expression->type == kVarcharType &&
       IsExactType(expression->arguments.front()->type)))
    return StripInjectiveCalls(expression->arguments.front());
  if (!IsCallOf(expression, {Function::kConcatOperator})) return expression;
  for (size_t index = 0; index < 2; ++index) {
    const ExpressionPtr& affix = expression->arguments[index];
    if (IsConstant(affix) && !IsNullConstant(affix))
      return StripInjectiveCalls(expression->arguments[1 - index]);
  }
  return expression;
}

ExpressionPtr MakeUnusedKey(const SqlType& type) {
  return MakeConstant(type.kind == TypeKind::kInteger ? SqlValue(BigInt(0)) : SqlValue(), type);
}

// Returns expressions for a prefix of `union_keys` that sort like `order`. Appends to `union_keys` each key
// of `order` for which none with the same type and direction is left.
std::vector<ExpressionPtr> AlignKeys(const std::vector<SortKey>& order, std::vector<SortKey>& union_keys) {
  std::vector<ExpressionPtr> expressions;
  for (auto key = order.begin(); key != order.end();) {
    if (expressions.size() == union_keys.size())
      union_keys.push_back({MakeUnusedKey(key->expression->type), key->is_descending, key->are_nulls_first});
    const SortKey& candidate = union_keys[expressions.size()];
    const bool matches = candidate.expression->type == key->expression->type &&
                         candidate.is_descending == key->is_descending &&
                         candidate.are_nulls_first == key->are_nulls_first;
    expressions.push_back(matches ? key->expression : candidate.expression);
    if (matches) ++key;
  }
  return expressions;
}

}  // namespace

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
  result.order_source = input.order_source;
  for (size_t index = 0; index < key_indexes.size(); ++index)
    result.order[index].expression = result.columns[key_indexes[index]];
  result.columns.resize(output_count);
  return result;
}

Relation MakeListing(PlanPtr plan) {
  Relation listing = MakeRelation(std::move(plan));
  listing.order = {{listing.columns.back()}};
  listing.order_source = OrderSource::kListing;
  listing.columns.pop_back();
  return listing;
}

Relation ConcatenateInOrder(PlanBuilder& builder, const std::vector<Relation>& branches) {
  // The first key is the index of the branch. Each expression is the value in a branch without that key.
  std::vector<SortKey> union_keys = {{MakeUnusedKey(kBigintType)}};
  std::vector<std::vector<ExpressionPtr>> branch_keys;
  branch_keys.reserve(branches.size());
  for (const Relation& branch : branches) {
    std::vector<SortKey> order = {{MakeConstant(BigInt(branch_keys.size()), kBigintType)}};
    if (!HasAtMostOneRow(branch.plan)) std::ranges::copy(branch.order, std::back_inserter(order));
    branch_keys.push_back(AlignKeys(order, union_keys));
  }
  const size_t column_count = branches.front().columns.size();
  std::vector<PlanPtr> inputs;
  inputs.reserve(branches.size());
  for (const Relation& branch : branches) {
    std::vector<ExpressionPtr> outputs = branch.columns;
    std::ranges::copy(branch_keys[inputs.size()], std::back_inserter(outputs));
    for (size_t index = outputs.size() - column_count; index < union_keys.size(); ++index)
      outputs.push_back(union_keys[index].expression);
    inputs.push_back(builder.AddProject(branch.plan, std::move(outputs)));
  }
  Relation result = MakeRelation(builder.AddUnion(std::move(inputs)));
  for (size_t index = 0; index < union_keys.size(); ++index)
    union_keys[index].expression = result.columns[column_count + index];
  result.order = std::move(union_keys);
  result.order_source =
      std::ranges::all_of(branches, IsListing) ? OrderSource::kListing : OrderSource::kUnion;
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
  if (std::ranges::none_of(relation.order, is_unshareable) || HasPlaceholder(relation.plan)) return;
  const NodePlacement& placement = builder.GetAnalyzer().GetPlacement(relation.plan);
  if (placement.placement == Placement::kSecret || placement.owners.size() > 1) return;
  relation.plan = builder.AddWindow(
      relation.plan, {.order = relation.order, .calls = {{.call = {Function::kRank}}}}, {kBigintType});
  relation.order = {{MakeColumn(relation.plan->columns.back())}};
}

std::vector<SortKey> GetOrderWithinGroups(PlanAnalyzer& analyzer, const Relation& input,
                                          const std::vector<ExpressionPtr>& groups,
                                          const ExpressionPtr& value) {
  if (input.order.empty() || HasPlaceholder(input.plan)) return input.order;
  ColumnSet key_columns;
  for (const ExpressionPtr& group : groups) key_columns.merge(GetPlainColumns({StripInjectiveCalls(group)}));
  const auto is_determined = [&](const ExpressionPtr& expression) {
    return ContainsEqual(groups, expression) ||
           (!ObservesSignOfZero(expression) &&
            analyzer.IsDetermined(input.plan, key_columns, GetColumns(expression)));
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
