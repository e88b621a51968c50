#include "compiler/passes/join_partition_totals.h"

#include <algorithm>

#include "compiler/passes/aggregate_algebra.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

bool IsPartitionTotal(const WindowCall& call, const Window& window) {
  const auto covers_all_rows = [&](const std::optional<int64_t>& bound) {
    return !bound || (call.frame.is_range && window.order.empty());
  };
  return !call.frame.excludes_current_row && covers_all_rows(call.frame.start) &&
         covers_all_rows(call.frame.end) &&
         !HasProperty(call.call.function, FunctionProperty::kRanksPeers | FunctionProperty::kPositional |
                                              FunctionProperty::kQuantile |
                                              FunctionProperty::kArgumentOfExtreme);
}

PlanPtr RewriteWindow(const PlanPtr& plan, const Window& window, PassContext& context) {
  const PlanPtr& input = plan->inputs.front();
  const auto is_total = [&](const WindowCall& call) { return IsPartitionTotal(call, window); };
  if (!std::ranges::all_of(window.calls, is_total) || DependsOnTies(context.analyzer, input)) return plan;
  AggregateBuilder builder(context);
  Substitution totals;
  size_t index = input->columns.size();
  for (const WindowCall& call : window.calls) {
    const PlanColumn& column = plan->columns[index++];
    totals[column.id] = builder.AddCall(call.call, column.type);
  }
  std::vector<ExpressionPtr> groups = window.partitions;
  for (ExpressionPtr& group : groups) group = builder.AddGroup(group);
  Substitution renaming;
  const PlanPtr aggregate = context.CopyPlan(builder.Build(input), renaming);
  for (auto& [column, total] : totals) total = Substitute(total, renaming);
  std::vector<ExpressionPtr> conjuncts;
  conjuncts.reserve(groups.size());
  for (size_t group = 0; group < groups.size(); ++group) {
    conjuncts.push_back(MakePredicate(Function::kIsNotDistinctFrom,
                                      {window.partitions[group], Substitute(groups[group], renaming)}));
  }
  // Every row has a match. Only a left join tells DeferLookups so.
  return MakeProjection(MakeJoin(JoinType::kLeft, input, aggregate, MakeConjunction(std::move(conjuncts))),
                        plan->columns, totals);
}

}  // namespace

PlanPtr JoinPartitionTotals(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Window>(plan, RewriteWindow);
}

}  // namespace tercet
