#include "compiler/passes/protect_summands.h"

#include "plan/analysis/rounding_sensitivity.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

ExpressionPtr RemoveUnaryPlus(const ExpressionPtr& expression) {
  return IsUnaryPlus(expression) ? RemoveUnaryPlus(expression->arguments.front())
                                 : MapArguments(expression, RemoveUnaryPlus);
}

PlanPtr ReplaceOperator(const PlanPtr& node, Operator op) {
  return GetExpressions(op) == GetExpressions(node->op) ? node
                                                        : RebuildNode(node, std::move(op), node->inputs);
}

}  // namespace

PlanPtr ProtectSummands(const PlanPtr& plan, PassContext& /*context*/) {
  const ColumnSet sensitive_columns = FindRoundingSensitiveColumns(plan);
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    Operator op = node->op;
    size_t index = 0;
    for (const auto& [call, column] : ListCalls(node)) {
      if ((call.function == Function::kSum || call.function == Function::kAvg) &&
          call.arguments.front()->type == kDoubleType && sensitive_columns.contains(column.id)) {
        auto* aggregate = std::get_if<Aggregate>(&op);
        (aggregate != nullptr ? aggregate->calls[index] : std::get<Window>(op).calls[index].call)
            .arguments = {MakeFunction(Function::kAdd, call.arguments, kDoubleType)};
      }
      ++index;
    }
    return ReplaceOperator(node, std::move(op));
  });
}

PlanPtr UnprotectSummands(const PlanPtr& plan, PassContext& /*context*/) {
  return TransformBottomUp(plan, [](const PlanPtr& node) {
    return ReplaceOperator(node, MapExpressions(node->op, RemoveUnaryPlus));
  });
}

}  // namespace tercet
