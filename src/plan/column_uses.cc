#include "plan/column_uses.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

void AppendUses(const ExpressionPtr& expression, const ColumnUse& use, std::vector<ColumnUse>& uses) {
  const auto is_value = [&](const ExpressionPtr& argument) {
    const ExpressionPtr operand = StripLosslessCasts(argument);
    return IsColumn(operand) && operand->column == use.column;
  };
  if (is_value(expression)) return uses.push_back(use);
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  if (std::ranges::count(arguments, ExpressionKind::kConstant, &Expression::kind) + 1 ==
      std::ssize(arguments)) {
    if ((IsComparison(expression) || IsCallOf(expression, {Function::kIn})) && is_value(arguments.front()))
      return uses.push_back({use.source, use.column, expression});
    if (IsCallOf(expression, {Function::kCoalesce}) && is_value(arguments.front()) && arguments.size() > 1 &&
        IsConstant(arguments[1], 0))
      return uses.push_back({.source = use.source, .column = use.column, .reads_null_as_zero = true});
    if (IsComparison(expression) && is_value(arguments.back()))
      return uses.push_back({use.source, use.column, MirrorComparison(expression)});
  }
  for (const ExpressionPtr& argument : arguments) AppendUses(argument, use, uses);
}

}  // namespace

std::vector<ColumnUse> ListColumnUses(const PlanPtr& root, ColumnId column) {
  const auto has_column = [&](const PlanPtr& plan) { return GetColumns(plan).contains(column); };
  std::vector<ColumnUse> uses;
  if (has_column(root)) uses.push_back({root, column});
  for (const PlanPtr& node : ListNodes(root)) {
    const auto source = std::ranges::find_if(node->inputs, has_column);
    if (source == node->inputs.end()) continue;
    if (node->GetIf<Union>() != nullptr) uses.push_back({*source, column});
    const std::vector<ExpressionPtr> expressions = GetExpressions(node->op);
    for (size_t index = 0; index < expressions.size(); ++index) {
      const ExpressionPtr& expression = expressions[index];
      if (node->GetIf<Project>() == nullptr || !IsColumn(expression) || expression->column != column) {
        AppendUses(expression, {*source, column}, uses);
      } else if (const ColumnId alias = node->columns[index].id; alias != column) {
        std::ranges::move(ListColumnUses(root, alias), std::back_inserter(uses));
      }
    }
  }
  return uses;
}

}  // namespace tercet
