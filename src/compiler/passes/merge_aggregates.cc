#include "compiler/passes/merge_aggregates.h"

#include <algorithm>

#include "compiler/passes/aggregate_algebra.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// The groups of `outer` over the input of the Aggregate `inner_plan`, if they may replace its groups.
std::optional<std::vector<ExpressionPtr>> MergeGroups(const Aggregate& outer, const PlanPtr& inner_plan) {
  const Substitution definitions = GetDefinitions(inner_plan);
  const ColumnSet kept_columns = GetPlainColumns(outer.groups);
  ColumnSet group_columns;
  for (const auto& [column, definition] : definitions) {
    if (!IsColumn(definition) && !kept_columns.contains(column)) return std::nullopt;
    group_columns.insert(column);
  }
  std::vector<ExpressionPtr> groups;
  for (const ExpressionPtr& group : outer.groups) {
    if (!ReadsOnly(group, group_columns)) return std::nullopt;
    groups.push_back(Substitute(group, definitions));
  }
  return groups;
}

PlanPtr MergeWithInput(const PlanPtr& plan, const Aggregate& outer, PassContext& context) {
  const PlanPtr& inner_plan = plan->inputs.front();
  const auto* inner = inner_plan->GetIf<Aggregate>();
  // An aggregate without groups outputs a row for an empty input.
  if (inner == nullptr || inner->groups.empty() || inner->is_per_owner) return plan;
  const std::optional<std::vector<ExpressionPtr>> groups = MergeGroups(outer, inner_plan);
  if (!groups) return plan;
  AggregateBuilder builder(context);
  builder.AddGroupsOf(plan, *groups);
  Substitution results;
  for (size_t index = 0; index < outer.calls.size(); ++index) {
    const std::optional<DecomposableCall> measure = FindContinuedMeasure(outer.calls[index], inner_plan);
    if (!measure) return plan;
    const PlanColumn& column = GetCallColumn(plan, index);
    results[column.id] = FinishCall(outer.calls[index], builder.AddMeasure(*measure), column.type);
  }
  return MakeProjection(builder.Build(inner_plan->inputs.front()), plan->columns, results);
}

// Whether the Aggregate `inner` has few rows, and `root` seems to have another copy of it. Reading that
// copy's result costs less than aggregating its input again.
bool IsSmallAndReused(const PlanPtr& inner, const PlanPtr& root, PassContext& context) {
  constexpr uint64_t kMaxSmallRows = 65'536;
  const auto is_copy = [&](const PlanPtr& node) {
    const auto* aggregate = node->GetIf<Aggregate>();
    return aggregate != nullptr && aggregate->groups.size() == inner->GetIf<Aggregate>()->groups.size() &&
           context.analyzer.GetRowBound(node) == context.analyzer.GetRowBound(inner);
  };
  return context.IsSecret(inner->inputs.front()) && context.analyzer.GetRowBound(inner) <= kMaxSmallRows &&
         std::ranges::count_if(ListNodes(root), is_copy) > 1;
}

}  // namespace

PlanPtr MergeAggregates(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Aggregate>(
      plan, [&](const PlanPtr& node, const Aggregate& outer, PassContext& /*context*/) {
        const PlanPtr merged = MergeWithInput(node, outer, context);
        return merged != node && context.ChooseRewrite("merge aggregates", node,
                                                       !IsSmallAndReused(node->inputs.front(), plan, context))
                   ? merged
                   : node;
      });
}

}  // namespace tercet
