#include "compiler/import/contributor_column.h"

#include <algorithm>

#include "common/error.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

ContributorPlan ExtendScan(const PlanPtr& plan, size_t column_index, const PlanColumn& added) {
  PlanNode node = *plan;
  std::vector<size_t>& indexes = std::get<Scan>(node.op).column_indexes;
  const size_t position = std::ranges::find(indexes, column_index) - indexes.begin();
  if (position == indexes.size()) {
    indexes.push_back(column_index);
    node.columns.push_back(added);
  }
  return {MakeNode(node.op, {}, node.columns), node.columns[position], {node.columns[position].id}};
}

// A Project or an Aggregate.
ContributorPlan ExtendDefinitions(const PlanPtr& plan, const ContributorPlan& input,
                                  const PlanColumn& added) {
  PlanNode node = *plan;
  ContributorPlan result{.column = added};
  for (const auto& [column, expression] : GetDefinitions(plan)) {
    if (!IsColumn(expression) || !input.aliases.contains(expression->column)) continue;
    result.aliases.insert(column);
    if (expression->column == input.column.id) result.column.id = column;
  }
  auto* aggregate = std::get_if<Aggregate>(&node.op);
  if (aggregate != nullptr && result.aliases.empty())
    throw UserError("an inner aggregate that is not grouped by it");
  if (result.aliases.insert(result.column.id).second) {
    node.columns.push_back(added);
    if (aggregate != nullptr) {
      aggregate->calls.push_back({Function::kMin, {MakeColumn(input.column)}});
    } else {
      std::get<Project>(node.op).expressions.push_back(MakeColumn(input.column));
    }
  }
  result.plan = MakeNode(node.op, {input.plan}, node.columns);
  return result;
}

// The other inputs supply NULL, so that they cannot add contributors.
ContributorPlan ExtendUnion(const PlanPtr& plan, size_t input_index, const ContributorPlan& input,
                            const PlanColumn& added, ColumnId& next_id) {
  PlanNode node = *plan;
  ColumnSet aliases = {added.id};
  for (size_t column = 0; column < node.columns.size(); ++column) {
    if (input.aliases.contains(node.inputs[input_index]->columns[column].id))
      aliases.insert(node.columns[column].id);
  }
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    std::vector<PlanColumn> columns = node.inputs[index]->columns;
    columns.push_back({next_id++, added.type});
    const ExpressionPtr value =
        index == input_index ? MakeColumn(input.column) : MakeConstant({}, added.type);
    node.inputs[index] = MakeProjection(index == input_index ? input.plan : node.inputs[index], columns,
                                        {{columns.back().id, value}});
  }
  node.columns.push_back(added);
  return {MakeNode(node.op, node.inputs, node.columns), added, aliases};
}

void ExtendJoin(const PlanPtr& plan, const Join& join, size_t input_index, ColumnSet& aliases) {
  if (join.type > JoinType::kFull) {
    if (input_index == 1) throw UserError("an EXISTS or IN subquery");
    return;
  }
  if (IsNullSupplying(join.type, 1 - input_index)) return;
  const EquiJoinKeys keys =
      GetEquiJoinKeys(join.condition, plan->inputs[input_index], plan->inputs[1 - input_index]);
  for (size_t key = 0; key < keys.left.size(); ++key) {
    if (IsColumn(keys.left[key]) && IsColumn(keys.right[key]) && aliases.contains(keys.left[key]->column))
      aliases.insert(keys.right[key]->column);
  }
}

}  // namespace

ContributorPlan AddContributorColumn(const PlanPtr& tree, const PlanPtr& scan, size_t column_index,
                                     const SqlType& type, ColumnId& next_id) {
  const PlanColumn added{next_id++, type};
  if (tree == scan) return ExtendScan(tree, column_index, added);
  std::vector<PlanPtr> inputs = tree->inputs;
  const auto contains_scan = [&](const PlanPtr& input) {
    return std::ranges::count(ListNodes(input), scan) > 0;
  };
  const size_t index = std::ranges::find_if(inputs, contains_scan) - inputs.begin();
  ContributorPlan result = AddContributorColumn(inputs.at(index), scan, column_index, type, next_id);
  if (tree->GetIf<Project>() != nullptr || tree->GetIf<Aggregate>() != nullptr)
    return ExtendDefinitions(tree, result, added);
  if (tree->GetIf<Union>() != nullptr) return ExtendUnion(tree, index, result, added, next_id);
  const auto* sort = tree->GetIf<Sort>();
  if (tree->GetIf<Window>() != nullptr || (sort != nullptr && (sort->limit || sort->offset > 0)))
    throw UserError("a window or a LIMIT below the last aggregate");
  if (const auto* join = tree->GetIf<Join>()) ExtendJoin(tree, *join, index, result.aliases);
  inputs[index] = result.plan;
  result.plan = ReplaceInputs(tree, std::move(inputs));
  return result;
}

}  // namespace tercet
