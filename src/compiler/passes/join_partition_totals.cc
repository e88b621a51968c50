#include "compiler/passes/join_partition_totals.h"

#include <algorithm>

#include "compiler/passes/aggregate_algebra.h"

namespace tercet {
namespace {

bool IsPartitionTotal(const WindowCall& call, const Window& window) {
  static const std::set<std::string> kPositionalFunctions = {"row_number", "rank", "dense_rank", "rank_dense", "percent_rank", "cume_dist",
                                                             "ntile", "lag", "lead", "first_value", "last_value", "nth_value"};
  const auto covers_all_rows = [&](const std::optional<int64_t>& bound) { return !bound || (call.frame.is_range && window.order.empty()); };
  return covers_all_rows(call.frame.start) && covers_all_rows(call.frame.end) && !kPositionalFunctions.contains(call.call.function);
}

// Two copies of a limit or a window might break ties differently.
bool DependsOnTies(const PlanPtr& plan) {
  return std::ranges::any_of(ListNodes(plan), [](const PlanPtr& node) {
    const auto* window = node->GetIf<Window>();
    return node->GetIf<Sort>() != nullptr || (window != nullptr && !window->order.empty());
  });
}

PlanPtr RewriteWindow(const PlanPtr& plan, const Window& window, PassContext& context) {
  const PlanPtr& input = plan->inputs.front();
  const auto is_total = [&](const WindowCall& call) { return IsPartitionTotal(call, window); };
  const bool keeps_sort = !std::ranges::all_of(window.calls, is_total) || DependsOnTies(input);
  Window remaining{window.partitions, window.order};
  std::vector<PlanColumn> remaining_columns = input->columns;
  AggregateBuilder builder(context);
  Substitution totals;
  size_t index = input->columns.size();
  for (const WindowCall& call : window.calls) {
    const PlanColumn& column = plan->columns[index++];
    if (is_total(call) && !(keeps_sort && (ToMeasure(call.call) || call.call.function == "avg"))) {
      totals[column.id] = builder.AddCall(call.call, column.type);
    } else {
      remaining.calls.push_back(call);
      remaining_columns.push_back(column);
    }
  }
  if (totals.empty()) return plan;

  std::vector<ExpressionPtr> groups = window.partitions;
  for (ExpressionPtr& group : groups) group = builder.AddGroup(group);
  Substitution renaming;
  const PlanPtr aggregate = context.CopyPlan(builder.Build(input), renaming);
  for (auto& [column, total] : totals) total = Substitute(total, renaming);
  std::vector<ExpressionPtr> conjuncts;
  conjuncts.reserve(groups.size());
  for (size_t group = 0; group < groups.size(); ++group) {
    conjuncts.push_back(MakePredicate("is_not_distinct_from", {window.partitions[group], Substitute(groups[group], renaming)}));
  }
  const PlanPtr rows = remaining.calls.empty() ? input : MakeNode(std::move(remaining), {input}, std::move(remaining_columns));
  // Every row has a match. Only a left join tells DeferLookups so.
  return MakeProjection(MakeJoin(JoinType::kLeft, rows, aggregate, MakeConjunction(std::move(conjuncts))), plan->columns, totals);
}

}  // namespace

PlanPtr JoinPartitionTotals(const PlanPtr& plan, PassContext& context) { return context.RewriteSecretNodes<Window>(plan, RewriteWindow); }

}  // namespace tercet
