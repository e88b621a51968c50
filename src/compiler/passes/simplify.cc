#include "compiler/passes/simplify.h"

#include <algorithm>

#include "compiler/passes/deferred_errors.h"
#include "plan/analysis/expression_bounds.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/public_database.h"

namespace tercet {
namespace {

bool TestsNulls(const ExpressionPtr& expression) {
  return IsCallOf(expression, {Function::kIsNull, Function::kIsNotNull, Function::kCoalesce,
                               Function::kIsDistinctFrom, Function::kIsNotDistinctFrom});
}

ExpressionPtr ResolveNullTest(const ExpressionPtr& call, const BoundsByColumn& columns,
                              PublicDatabase& database) {
  const auto is_never_null = [&](const ExpressionPtr& argument) {
    return !ComputeExpressionBounds(argument, columns, /*is_cleartext=*/false, database).is_nullable;
  };
  const std::vector<ExpressionPtr>& arguments = call->arguments;
  if (call->function == Function::kCoalesce) {
    const auto last = std::find_if(arguments.begin(), arguments.end() - 1, is_never_null);
    return SimplifyOperation(ReplaceArguments(call, {arguments.begin(), last + 1}));
  }
  if (arguments.size() == 1 && IsColumn(arguments.front())) {
    const ValueBounds& bounds = columns.at(arguments.front()->column);
    if (bounds.is_nullable && bounds.domain && bounds.domain->empty())
      return MakeBoolean(call->function == Function::kIsNull);
  }
  if (!std::ranges::all_of(arguments, is_never_null)) return call;
  if (arguments.size() == 1) return MakeBoolean(call->function == Function::kIsNotNull);
  return MakePredicate(call->function == Function::kIsDistinctFrom ? Function::kNotEqual : Function::kEqual,
                       arguments);
}

// True if the error guard `guard` tests `column > constant`, of integers, and the column's range excludes it.
bool IsGuardUnreachable(const ExpressionPtr& guard, const BoundsByColumn& columns, PublicDatabase& database) {
  const ExpressionPtr& test = guard->arguments.front();
  const auto is_integer = [](const ExpressionPtr& operand) {
    return operand->type.kind == TypeKind::kInteger;
  };
  if (!IsCallOf(test, {Function::kGreater}) || !std::ranges::all_of(test->arguments, is_integer))
    return false;
  if (!IsColumn(test->arguments[0]) || !IsConstant(test->arguments[1])) return false;
  const auto compute_range = [&](const ExpressionPtr& operand) {
    return ComputeExpressionBounds(operand, columns, /*is_cleartext=*/false, database).range;
  };
  return compute_range(test->arguments[0]).maximum <= compute_range(test->arguments[1]).minimum;
}

PlanPtr SimplifyNode(const PlanPtr& plan, bool is_order_observed, PassContext& context) {
  const auto* sort = plan->GetIf<Sort>();
  if (sort != nullptr && !is_order_observed && !sort->limit && sort->offset == 0) {
    return SimplifyNode(plan->inputs.front(), false, context);
  }
  const bool passes_order =
      plan->GetIf<Project>() != nullptr ? is_order_observed : sort != nullptr && sort->keys.empty();
  PlanPtr node =
      MapInputs(plan, [&](const PlanPtr& input) { return SimplifyNode(input, passes_order, context); });
  if (node->inputs.empty() || node->GetIf<Union>() != nullptr) return node;
  BoundsByColumn columns;
  for (const PlanPtr& input : node->inputs) {
    const BoundsByColumn& input_columns = context.analyzer.GetColumnBounds(input);
    columns.insert(input_columns.begin(), input_columns.end());
  }
  Operator op = MapExpressions(
      node->op, [&](const ExpressionPtr& old) { return SimplifyWithBounds(old, columns, context); });
  if (const auto* filter = std::get_if<Filter>(&op); filter != nullptr && IsConstant(filter->predicate, 1))
    return node->inputs.front();
  return GetExpressions(op) == GetExpressions(node->op) ? node
                                                        : RebuildNode(node, std::move(op), node->inputs);
}

}  // namespace

ExpressionPtr SimplifyWithBounds(const ExpressionPtr& expression, const BoundsByColumn& columns,
                                 PassContext& context) {
  const auto simplify = [&](const ExpressionPtr& argument) {
    return SimplifyWithBounds(argument, columns, context);
  };
  const ExpressionPtr call = MapArguments(expression, simplify);
  ExpressionPtr result = SimplifyOperation(call);
  // A NULL test that moved inwards may now be resolved.
  if (result != call && TestsNulls(call)) return simplify(result);
  PublicDatabase& database = context.analyzer.GetDatabase();
  if (TestsNulls(result)) return ResolveNullTest(result, columns, database);
  if (IsErrorGuard(result) && IsGuardUnreachable(result, columns, database)) return result->arguments.back();
  if (result->arguments.empty() || !std::ranges::all_of(result->arguments, [](const ExpressionPtr& argument) {
        return IsConstant(argument);
      })) {
    return result;
  }
  // A constant that fails stays, and fails only if a row reaches it.
  const auto values =
      result->type.kind == TypeKind::kOther ? std::nullopt : database.EvaluateExpression(result, {}, {{}});
  return values ? MakeConstant(values->front(), result->type) : result;
}

PlanPtr SimplifyPlan(const PlanPtr& plan, PassContext& context) {
  return SimplifyNode(plan, /*is_order_observed=*/true, context);
}

}  // namespace tercet
