#include "plan/analysis/nan_sign.h"

#include <algorithm>
#include <cmath>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// False if `expression` can be a positive NaN. That holds for `columns`.
bool IsNeverPositiveNan(const ExpressionPtr& expression, const ColumnSet& columns) {
  if (IsExactType(expression->type)) return true;
  if (IsColumn(expression)) return columns.contains(expression->column);
  if (IsConstant(expression)) {
    const auto* real = std::get_if<double>(&expression->value);
    return expression->type == kDoubleType && (real == nullptr || !std::isnan(*real) || std::signbit(*real));
  }
  const bool keeps_sign =
      expression->kind != ExpressionKind::kFunction ||
      (IsCallOf(expression, {Function::kSubtract}) && expression->arguments.size() == 2) ||
      IsCallOf(expression, {Function::kAdd, Function::kMultiply, Function::kDivide, Function::kModulo,
                            Function::kRound, Function::kTrunc, Function::kFloor, Function::kCeil,
                            Function::kSqrt, Function::kCoalesce, Function::kLeast, Function::kGreatest,
                            Function::kFinishAverage, Function::kLn, Function::kLog2, Function::kLog10,
                            Function::kLog, Function::kExp, Function::kFromFixedPoint});
  if (IsCallOf(expression, {Function::kSubtract, Function::kAbs}) && !keeps_sign)
    return FindCastOperand(expression->arguments.front()) != nullptr;
  return keeps_sign && std::ranges::all_of(expression->arguments, [&](const ExpressionPtr& argument) {
           return IsNeverPositiveNan(argument, columns);
         });
}

bool KeepsSignOfNan(const AggregateCall& call) {
  return call.function == Function::kSum || call.function == Function::kAvg ||
         HasProperty(call.function, FunctionProperty::kSelectsByValue | FunctionProperty::kSelectsRow);
}

}  // namespace

ColumnSet FindNegativeNanColumns(const PlanPtr& root) {
  std::map<PlanPtr, ColumnSet> results;
  for (const PlanPtr& node : ListNodes(root)) {
    ColumnSet columns;
    for (const PlanPtr& input : node->inputs) columns.merge(ColumnSet(results.at(input)));
    const auto holds_for = [&](const ExpressionPtr& value) { return IsNeverPositiveNan(value, columns); };
    std::map<ColumnId, std::vector<ExpressionPtr>> sources;
    if (node->GetIf<Project>() != nullptr || node->GetIf<Aggregate>() != nullptr) {
      for (const auto& [column, definition] : GetDefinitions(node)) sources[column] = {definition};
    }
    for (const PlanPtr& input : node->GetIf<Union>() != nullptr ? node->inputs : std::vector<PlanPtr>()) {
      for (const auto& [column, definition] : MapColumnsByIndex(node, input))
        sources[column].push_back(definition);
    }
    for (const auto& [call, column] : ListCalls(node)) {
      if (KeepsSignOfNan(call)) sources[column.id] = call.arguments;
    }
    ColumnSet& outputs = results[node];
    for (const PlanColumn& column : node->columns) {
      const auto source = sources.find(column.id);
      if (column.type == kDoubleType &&
          (source != sources.end() ? std::ranges::all_of(source->second, holds_for)
                                   : columns.contains(column.id)))
        outputs.insert(column.id);
    }
  }
  return results.at(root);
}

bool CanBePositiveNan(const ExpressionPtr& expression, const PlanPtr& input) {
  return !IsNeverPositiveNan(expression, FindNegativeNanColumns(input));
}

}  // namespace tercet
