#include "compiler/passes/normalize/determine_group_keys.h"

#include "compiler/passes/aggregation/aggregate_algebra.h"
#include "plan/analysis/representation_sensitivity.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"

namespace tercet {
namespace {

// The text of such a value converts back to it.
bool HoldsOnlyNumbers(const SqlType& type) {
  return type.name.starts_with("INTERVAL") || type.name.starts_with("DOUBLE") ||
         type.name.starts_with("FLOAT");
}

PlanPtr DetermineKeys(const PlanPtr& node, const ColumnSet& sensitive_columns, PassContext& context) {
  Aggregate aggregate = *node->GetIf<Aggregate>();
  std::vector<PlanColumn> columns = node->columns;
  const auto add_call = [&](Function function, const ExpressionPtr& argument) {
    aggregate.calls.push_back({function, {argument}});
    return MakeColumn(columns.emplace_back(context.MakeFreshColumn(argument->type)));
  };
  Substitution definitions;
  for (size_t index = 0; index < aggregate.groups.size(); ++index) {
    const auto& [output, type] = node->columns[index];
    if (!sensitive_columns.contains(output) || !HoldsOnlyNumbers(type) ||
        !CanMergeRepresentations(context.analyzer, node, index))
      continue;
    const ExpressionPtr& group = aggregate.groups[index];
    const ExpressionPtr key = MakeColumn(columns[index] = context.MakeFreshColumn(type));
    definitions[output] = IsFloatingPointType(type)
                              ? MakeCase({add_call(Function::kBoolOr, TestPositiveSign(group)),
                                          MakeFunction(Function::kAbs, {key}, type), key})
                              : MakeCast(add_call(Function::kMax, MakeCast(group, kVarcharType)), type);
  }
  if (definitions.empty()) return node;
  return MakeProjection(MakeNode(std::move(aggregate), node->inputs, std::move(columns)), node->columns,
                        definitions);
}

}  // namespace

PlanPtr DetermineGroupKeys(const PlanPtr& plan, PassContext& context) {
  const ColumnSet sensitive_columns = FindRepresentationSensitiveColumns(plan);
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    return node->GetIf<Aggregate>() != nullptr ? DetermineKeys(node, sensitive_columns, context) : node;
  });
}

std::vector<ExpressionPtr> ListSignChoices(const ExpressionPtr& expression) {
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  if (expression->kind == ExpressionKind::kCase && arguments.size() == 3 &&
      IsCallOf(arguments[1], {Function::kAbs}) && AreEqual(arguments[1]->arguments.front(), arguments[2]))
    return {expression};
  std::vector<ExpressionPtr> choices;
  for (const ExpressionPtr& argument : arguments) {
    for (const ExpressionPtr& choice : ListSignChoices(argument)) FindOrAppend(choices, choice);
  }
  return choices;
}

}  // namespace tercet
