#include "compiler/passes/pass_context.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>

#include "plan/expression_traits.h"
#include "plan/substitution_size.h"

namespace tercet {
namespace {

void RecordOrigins(const PlanPtr& original, const PlanPtr& copy, ColumnOrigins& origins) {
  for (size_t index = 0; index < copy->columns.size(); ++index)
    origins[copy->columns[index].id] = original->columns[index].id;
  for (size_t index = 0; index < copy->inputs.size(); ++index)
    RecordOrigins(original->inputs[index], copy->inputs[index], origins);
}

}  // namespace

bool PassContext::ChooseRewrite(std::string_view name, const PlanPtr& plan, bool default_value) const {
  const ScannedColumns tables = ListScannedColumns(plan);
  return decisions.ChooseBoolean(
      {DecisionKind::kRewrite, fmt::format("{} {} {}", name, std::views::keys(tables), default_value)},
      default_value);
}

ExpressionPtr PassContext::AppendColumn(PlanPtr& plan, const ExpressionPtr& expression) {
  if (IsColumn(expression)) return expression;
  const bool is_extensible =
      plan->GetIf<Project>() != nullptr && CanSubstitute({expression}, GetDefinitions(plan));
  const PlanPtr base = is_extensible ? plan : SelectColumns(plan, GetColumnIds(plan->columns));
  Project project = *base->GetIf<Project>();
  std::vector<PlanColumn> columns = base->columns;
  const size_t index = FindOrAppend(project.expressions, Substitute(expression, GetDefinitions(base)));
  if (index == columns.size()) columns.push_back(MakeFreshColumn(expression->type));
  plan = MakeNode(std::move(project), base->inputs, std::move(columns));
  return MakeColumn(plan->columns[index]);
}

PlanPtr PassContext::CopyPlan(const PlanPtr& plan) {
  PlanPtr copy = CopyWithFreshIds(plan, next_column_id);
  RecordOrigins(plan, copy, column_origins);
  return copy;
}

PlanPtr PassContext::CopyPlan(const PlanPtr& plan, Substitution& renaming) {
  PlanPtr copy = CopyPlan(plan);
  for (size_t index = 0; index < plan->columns.size(); ++index) {
    renaming[plan->columns[index].id] = MakeColumn(copy->columns[index]);
  }
  return copy;
}

}  // namespace tercet
