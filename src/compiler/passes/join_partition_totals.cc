#include "compiler/passes/join_partition_totals.h"

#include <algorithm>

#include "compiler/passes/aggregate_algebra.h"

namespace tercet {
namespace {

bool IsPartitionTotal(const WindowCall& call, const Window& window) {
  const auto covers_all_rows = [&](const std::optional<int64_t>& bound) {
    return !bound || (call.frame.is_range && window.order.empty());
  };
  return covers_all_rows(call.frame.start) && covers_all_rows(call.frame.end) && ToMeasure(call.call);
}

PlanPtr RewriteWindow(const PlanPtr& plan, const Window& window, PassContext& context) {
  const PlanPtr& input = plan->inputs.front();
  const auto is_total = [&](const WindowCall& call) { return IsPartitionTotal(call, window); };
  if (!std::ranges::all_of(window.calls, is_total) ||
      CountDomainCombinations(input, window.partitions, context) > kMaxDotProductGroups)
    return plan;
  Aggregate aggregate{window.partitions};
  std::vector<PlanColumn> columns;
  std::vector<ExpressionPtr> conjuncts;
  for (const ExpressionPtr& partition : window.partitions) {
    columns.push_back(context.MakeFreshColumn(partition->type));
    conjuncts.push_back(MakePredicate("is_not_distinct_from", {partition, MakeColumn(columns.back())}));
  }
  for (const WindowCall& call : window.calls) aggregate.calls.push_back(call.call);
  columns.insert(columns.end(), plan->columns.end() - window.calls.size(), plan->columns.end());
  return MakeJoin(JoinType::kInner, input, MakeNode(std::move(aggregate), {input}, std::move(columns)),
                  MakeConjunction(std::move(conjuncts)));
}

}  // namespace

PlanPtr JoinPartitionTotals(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Window>(plan, RewriteWindow);
}

}  // namespace tercet
