#include "compiler/import/entity_column.h"

#include <algorithm>

#include "plan/column_definitions.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

std::optional<EntityPlan> ExtendUnion(PlanNode node, const std::set<ColumnReference>& candidates,
                                      const Federation& federation, ColumnId& next_id) {
  for (PlanPtr& input : node.inputs) {
    const std::optional<EntityPlan> extended = AddEntityColumn(input, candidates, federation, next_id);
    if (!extended) return std::nullopt;
    std::vector<PlanColumn> columns = input->columns;
    columns.push_back({next_id++, extended->column.type});
    input = MakeProjection(extended->plan, columns, {{columns.back().id, MakeColumn(extended->column)}});
    if (extended->column.type != node.inputs.front()->columns.back().type) return std::nullopt;
  }
  node.columns.push_back({next_id++, node.inputs.front()->columns.back().type});
  return EntityPlan{MakeNode(node.op, node.inputs, node.columns), node.columns.back()};
}

// Carries the column of `input`, which replaces input `input_index` of `plan`, to the outputs of `plan`.
std::optional<EntityPlan> ExtendOperator(const PlanPtr& plan, size_t input_index, const EntityPlan& input,
                                         ColumnId& next_id) {
  PlanNode node = *plan;
  node.inputs[input_index] = input.plan;
  auto* project = std::get_if<Project>(&node.op);
  if (project != nullptr || plan->GetIf<Aggregate>() != nullptr) {
    for (const auto& [column, definition] : GetDefinitions(plan)) {
      if (AreEqual(definition, MakeColumn(input.column))) return EntityPlan{plan, FindColumn(plan, column)};
    }
    if (project == nullptr) return std::nullopt;
    project->expressions.push_back(MakeColumn(input.column));
    node.columns.push_back({next_id++, input.column.type});
    return EntityPlan{MakeNode(node.op, node.inputs, node.columns), node.columns.back()};
  }
  const auto* join = plan->GetIf<Join>();
  if (join != nullptr &&
      (IsNullSupplying(join->type, input_index) || (join->type > JoinType::kFull && input_index == 1)))
    return std::nullopt;
  // A further column would break the ties of a window or a limit differently.
  if (join == nullptr && plan->GetIf<Filter>() == nullptr && !GetColumns(plan).contains(input.column.id))
    return std::nullopt;
  return EntityPlan{ReplaceInputs(plan, node.inputs), input.column};
}

}  // namespace

EntityPlan AddScanColumn(const PlanPtr& scan, size_t column_index, const Federation& federation,
                         ColumnId& next_id) {
  PlanNode node = *scan;
  auto& [table, indexes] = std::get<Scan>(node.op);
  const size_t position = std::ranges::find(indexes, column_index) - indexes.begin();
  if (position == indexes.size()) {
    indexes.push_back(column_index);
    node.columns.push_back({next_id++, federation.tables.at(table).columns[column_index].type});
  }
  return {MakeNode(node.op, {}, node.columns), node.columns[position]};
}

bool IsPlaceholderColumn(const PlanPtr& tree, ColumnId column) {
  ColumnSet placeholders;
  for (const PlanPtr& node : ListNodes(tree)) {
    for (const auto& [defined_column, definition] : ListDefinitions(node)) {
      if (ReadsOnly(definition, placeholders)) placeholders.insert(defined_column);
    }
  }
  return placeholders.contains(column);
}

std::optional<EntityPlan> AddEntityColumn(const PlanPtr& tree, const std::set<ColumnReference>& candidates,
                                          const Federation& federation, ColumnId& next_id) {
  if (const auto* scan = tree->GetIf<Scan>()) {
    const auto candidate = std::ranges::find(candidates, scan->table, &ColumnReference::table);
    if (candidate != candidates.end()) return AddScanColumn(tree, candidate->column, federation, next_id);
  }
  if (tree->GetIf<Union>() != nullptr) return ExtendUnion(*tree, candidates, federation, next_id);
  for (size_t index = 0; index < tree->inputs.size(); ++index) {
    const std::optional<EntityPlan> input =
        AddEntityColumn(tree->inputs[index], candidates, federation, next_id);
    if (!input) continue;
    if (std::optional<EntityPlan> result = ExtendOperator(tree, index, *input, next_id)) return result;
  }
  return std::nullopt;
}

}  // namespace tercet
