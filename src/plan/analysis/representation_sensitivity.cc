#include "plan/analysis/representation_sensitivity.h"

#include <algorithm>
#include <ranges>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/signed_zero.h"

namespace tercet {
namespace {

void CollectColumns(const ExpressionPtr& expression, bool is_sensitive, ColumnSet& columns) {
  is_sensitive = is_sensitive && !AreEqualValuesIdentical(expression->type);
  if (is_sensitive && IsColumn(expression)) columns.insert(expression->column);
  for (size_t index = 0; index < expression->arguments.size(); ++index) {
    CollectColumns(expression->arguments[index], is_sensitive || ObservesRepresentation(expression, index),
                   columns);
  }
}

// An exact sum has one zero.
bool IsExactSum(const AggregateCall& call, const SqlType& type) {
  return type == kDoubleType && (call.function == Function::kSum || call.function == Function::kAvg ||
                                 HasProperty(call.function, FunctionProperty::kMoment));
}

// True if a filter or a join in `plan` can make the analysis of dependencies equate values that differ.
bool EquatesRepresentations(const PlanPtr& plan) {
  const auto is_equality = [](const ExpressionPtr& conjunct) {
    return IsCallOf(conjunct, {Function::kEqual, Function::kIsNotDistinctFrom}) &&
           !AreEqualValuesIdentical(conjunct->arguments.front()->type);
  };
  return std::ranges::any_of(ListNodes(plan), [&](const PlanPtr& node) {
    return (node->GetIf<Filter>() != nullptr || node->GetIf<Join>() != nullptr) &&
           std::ranges::any_of(SplitConjunction(GetExpressions(node->op).front()), is_equality);
  });
}

}  // namespace

ColumnSet FindRepresentationSensitiveColumns(const PlanPtr& root) {
  ColumnSet columns;
  for (const PlanPtr& node : ListNodes(root) | std::views::reverse) {
    const auto visit_definitions = [&](const std::vector<ExpressionPtr>& definitions) {
      for (size_t index = 0; index < definitions.size(); ++index)
        CollectColumns(definitions[index], columns.contains(node->columns[index].id), columns);
    };
    for (const ExpressionPtr& expression : GetExpressions(node->op))
      CollectColumns(expression, /*is_sensitive=*/false, columns);
    if (const auto* project = node->GetIf<Project>()) visit_definitions(project->expressions);
    if (const auto* aggregate = node->GetIf<Aggregate>()) visit_definitions(aggregate->groups);
    if (node->GetIf<Union>() != nullptr) {
      for (const PlanPtr& input : node->inputs) visit_definitions(MakeColumns(input->columns));
    }
    for (const auto& [call, column] : ListCalls(node)) {
      if (!columns.contains(column.id) || IsExactSum(call, column.type)) continue;
      for (const ExpressionPtr& argument : call.arguments)
        CollectColumns(argument, /*is_sensitive=*/true, columns);
    }
  }
  return columns;
}

bool CanMergeRepresentations(PlanAnalyzer& analyzer, const PlanPtr& node, size_t index) {
  std::vector<ExpressionPtr> groups = node->GetIf<Aggregate>()->groups;
  const ExpressionPtr key = groups.at(index);
  const PlanPtr& input = node->inputs.front();
  if (AreEqualValuesIdentical(key->type) || analyzer.IsUnique(input, GetPlainColumns(groups))) return false;
  if (key->type == kDoubleType) {
    const DoubleBounds bounds = analyzer.GetBounds(input, key).real;
    if (!CanBeNegativeZero(key) ||
        (!bounds.may_be_nonfinite && (!bounds.may_be_zero || !bounds.may_be_negative)))
      return false;
  }
  std::erase_if(groups, [](const ExpressionPtr& group) { return !AreEqualValuesIdentical(group->type); });
  return !analyzer.IsDetermined(input, GetPlainColumns(groups), GetColumns(key)) ||
         EquatesRepresentations(input);
}

}  // namespace tercet
