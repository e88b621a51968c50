#include "compiler/passes/deferred_errors.h"

#include <algorithm>

#include "compiler/passes/aggregate_algebra.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxFullyGuardedRows = 65'536;

ExpressionPtr RemoveGuards(const ExpressionPtr& expression) {
  return IsErrorGuard(expression) ? RemoveGuards(expression->arguments[2])
                                  : MapArguments(expression, RemoveGuards);
}

// Holds where `parent` does not evaluate the arguments that follow `argument`.
ExpressionPtr TestShortCircuit(const ExpressionPtr& parent, const ExpressionPtr& argument) {
  if (IsCallOf(parent, {"coalesce"})) return MakePredicate("is_not_null", {argument});
  if (IsCallOf(parent, {"and"})) return MakePredicate("not", {argument});
  return IsCallOf(parent, {"or"}) ? argument : MakeBoolean(false);
}

// TRUE where the evaluation of `expression` reaches a guard that raises its error.
ExpressionPtr TestFailure(const ExpressionPtr& expression) {
  if (IsCallOf(expression, {"error"})) return MakeBoolean(true);
  ExpressionPtr failure = MakeBoolean(false);
  if (!ContainsCallOf(expression, "error")) return failure;
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  if (IsErrorGuard(expression))
    return SimplifyOperation(MakePredicate(
        "or", {RemoveGuards(arguments[0]), TestFailure(arguments[0]), TestFailure(arguments[2])}));
  const bool is_case = expression->kind == ExpressionKind::kCase;
  failure = TestFailure(arguments.back());
  for (size_t end = arguments.size() - 1; end > 0; end -= is_case ? 2 : 1) {
    const ExpressionPtr& first = arguments[end - (is_case ? 2 : 1)];
    const ExpressionPtr later =
        is_case ? MakeCase({RemoveGuards(first), TestFailure(arguments[end - 1]), failure})
                : MakeCase({TestShortCircuit(expression, RemoveGuards(first)), MakeBoolean(false), failure});
    failure = SimplifyOperation(MakePredicate("or", {TestFailure(first), SimplifyOperation(later)}));
  }
  return failure;
}

ExpressionPtr MakeCountGuard(const ExpressionPtr& count) {
  return MakeErrorGuard(MakePredicate(">", {count, MakeInteger(0, count->type)}), MakeBoolean(true));
}

// The column that `guard`, a result of MakeCountGuard, compares with 0, if pre-aggregation has only converted
// its type and replaced NULL by 0. Otherwise null.
ExpressionPtr FindCountColumn(const ExpressionPtr& guard) {
  if (!IsErrorGuard(guard) || !IsConstant(guard->arguments[2], 1)) return nullptr;
  const ExpressionPtr& test = guard->arguments[0];
  if (!IsCallOf(test, {">"}) || !IsConstant(test->arguments[1], 0)) return nullptr;
  ExpressionPtr count = StripLosslessCasts(test->arguments[0]);
  while (IsCallOf(count, {"coalesce", "exact_add"}) && IsConstant(count->arguments[1], 0))
    count = StripLosslessCasts(count->arguments[0]);
  return IsColumn(count) ? count : nullptr;
}

}  // namespace

bool IsErrorGuard(const ExpressionPtr& expression) {
  return expression->kind == ExpressionKind::kCase && expression->arguments.size() == 3 &&
         IsCallOf(expression->arguments[1], {"error"});
}

bool NeedsOverflowGuard(const ExpressionPtr& expression, const PlanPtr& input, PassContext& context) {
  PlanAnalyzer& analyzer = context.analyzer;
  const bool reads_large_table = std::ranges::any_of(ListNodes(input), [&](const PlanPtr& node) {
    return node->GetIf<Scan>() != nullptr && analyzer.GetRowBound(node) > kMaxFullyGuardedRows;
  });
  return CanOverflow(expression, analyzer.GetColumnBounds(input), analyzer.GetDatabase(),
                     reads_large_table ? OverflowTypes::kNarrow : OverflowTypes::kAll);
}

PlanPtr CountFailedRows(const PlanPtr& plan, PassContext& context) {
  std::vector<ExpressionPtr> failures;
  std::ranges::transform(GetExpressions(plan->op), std::back_inserter(failures), TestFailure);
  const ExpressionPtr has_failed = SimplifyOperation(MakePredicate("or", std::move(failures)));
  if (IsConstant(has_failed, 0)) return plan;
  auto aggregate = std::get<Aggregate>(MapExpressions(plan->op, RemoveGuards));
  aggregate.calls.push_back({.function = "count_star", .filter = has_failed});
  std::vector<PlanColumn> columns = plan->columns;
  const ExpressionPtr count = MakeColumn(columns.emplace_back(context.MakeFreshColumn(kBigintType)));
  return MakeFilter(MakeNode(std::move(aggregate), plan->inputs, std::move(columns)), MakeCountGuard(count));
}

PlanPtr TestFailedRows(const PlanPtr& plan, PassContext& context) {
  const auto* filter = plan->GetIf<Filter>();
  if (filter == nullptr) return plan;
  const PlanPtr& input = plan->inputs.front();
  const auto* aggregate = input->GetIf<Aggregate>();
  const ExpressionPtr count = FindCountColumn(filter->predicate);
  if (aggregate == nullptr || !count || !context.IsSecret(input)) return plan;
  const size_t index = &FindColumn(input, count->column) - input->columns.data();
  if (index < aggregate->groups.size()) return plan;
  const std::optional<DecomposableCall> measure =
      ToMeasure(aggregate->calls[index - aggregate->groups.size()]);
  const PlanPtr& rows = input->inputs.front();
  if (!measure || measure->function != "sum" ||
      context.analyzer.GetBounds(rows, measure->argument).range.IsSigned())
    return plan;
  return ReplaceInputs(input, {MakeFilter(rows, MakeCountGuard(measure->argument))});
}

}  // namespace tercet
