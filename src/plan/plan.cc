#include "plan/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"

namespace tercet {

PlanPtr MakeNode(Operator op, std::vector<PlanPtr> inputs, std::vector<PlanColumn> columns) {
  return std::make_shared<const PlanNode>(PlanNode{std::move(op), std::move(inputs), std::move(columns)});
}

PlanPtr MakeFilter(PlanPtr input, ExpressionPtr predicate) {
  if (SplitConjunction(predicate).empty()) return input;
  std::vector<PlanColumn> columns = input->columns;
  return MakeNode(Filter{std::move(predicate)}, {std::move(input)}, std::move(columns));
}

PlanPtr SelectColumns(PlanPtr input, const std::vector<ColumnId>& columns) {
  Project project;
  std::vector<PlanColumn> outputs;
  for (const ColumnId column : columns) {
    outputs.push_back(FindColumn(input, column));
    project.expressions.push_back(MakeColumn(outputs.back()));
  }
  return MakeNode(std::move(project), {std::move(input)}, std::move(outputs));
}

ExpressionPtr MakeColumn(const PlanColumn& column) { return MakeColumn(column.id, column.type); }

std::vector<ExpressionPtr> MakeColumns(const std::vector<PlanColumn>& columns) {
  std::vector<ExpressionPtr> expressions;
  expressions.reserve(columns.size());
  for (const PlanColumn& column : columns) expressions.push_back(MakeColumn(column));
  return expressions;
}

ColumnSet GetColumns(const PlanPtr& plan) {
  ColumnSet columns;
  for (const PlanColumn& column : plan->columns) columns.insert(column.id);
  return columns;
}

const PlanColumn& FindColumn(const PlanPtr& plan, ColumnId column) {
  const auto found = std::ranges::find(plan->columns, column, &PlanColumn::id);
  if (found == plan->columns.end()) FailCheck(fmt::format("the plan does not output column {}", column));
  return *found;
}

bool IsOrdered(const PlanPtr& plan) {
  return plan->GetIf<Project>() != nullptr ? IsOrdered(plan->inputs[0]) : plan->GetIf<Sort>() != nullptr;
}

bool IsBarrier(const PlanPtr& plan) {
  const auto* sort = plan->GetIf<Sort>();
  return sort != nullptr && sort->barrier_id.has_value();
}

ColumnId GetUnusedColumnId(const PlanPtr& plan) {
  ColumnId unused = 0;
  std::set<const PlanNode*> visited;
  std::vector<const PlanNode*> pending = {plan.get()};
  while (!pending.empty()) {
    const PlanNode* node = pending.back();
    pending.pop_back();
    if (!visited.insert(node).second) continue;
    for (const PlanColumn& column : node->columns) unused = std::max(unused, column.id + 1);
    for (const PlanPtr& input : node->inputs) pending.push_back(input.get());
  }
  return unused;
}

}  // namespace tercet
