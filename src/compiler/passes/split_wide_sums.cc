#include "compiler/passes/split_wide_sums.h"

#include <algorithm>

#include "compiler/passes/aggregate_algebra.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// True if `argument` reads one local subplan of `plan`, over whose rows its sum may exceed its type.
bool CanPartialSumOverflow(const ExpressionPtr& argument, const PlanPtr& plan, PassContext& context) {
  if (!ReadsOnly(argument, GetColumns(plan))) return false;
  if (context.IsSecret(plan)) {
    return std::ranges::any_of(
        plan->inputs, [&](const PlanPtr& input) { return CanPartialSumOverflow(argument, input, context); });
  }
  const BigInt magnitude = context.analyzer.GetBounds(plan, argument).range.GetMagnitude();
  return magnitude * context.analyzer.GetRowBound(plan) > GetTypeRange(GetSumType(argument->type)).maximum;
}

PlanPtr SplitCalls(const PlanPtr& plan, const Aggregate& original, PassContext& context) {
  const PlanPtr& input = plan->inputs.front();
  if (!context.IsSecret(input)) return plan;
  const ExpressionPtr base = MakeInteger(BigInt(1) << 62, kHugeintType);
  Aggregate aggregate = original;
  std::vector<PlanColumn> columns = plan->columns;
  Substitution sums;
  for (size_t index = 0; index < original.calls.size(); ++index) {
    const AggregateCall& call = original.calls[index];
    const PlanColumn& column = GetCallColumn(plan, index);
    if (call.function != "sum" || call.is_distinct || !IsExactType(column.type) ||
        !CanPartialSumOverflow(call.arguments.front(), input, context))
      continue;
    const ExpressionPtr value = ConvertUnscaled(call.arguments.front(), kHugeintType);
    aggregate.calls[index].arguments = {MakeFunction("//", {value, base}, kHugeintType)};
    aggregate.calls.emplace_back(call).arguments = {MakeFunction("%", {value, base}, kHugeintType)};
    const ExpressionPtr high =
        MakeColumn(columns[original.groups.size() + index] = context.MakeFreshColumn(kHugeintType));
    const ExpressionPtr low = MakeColumn(columns.emplace_back(context.MakeFreshColumn(kHugeintType)));
    sums[column.id] = MakeSum(MakeProduct(high, base, kHugeintType), low, column.type);
  }
  if (sums.empty()) return plan;
  return MakeProjection(MakeNode(std::move(aggregate), {input}, std::move(columns)), plan->columns, sums);
}

}  // namespace

PlanPtr SplitWideSums(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Aggregate>(plan, SplitCalls);
}

}  // namespace tercet
