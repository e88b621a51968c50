#include "compiler/passes/normalize/join_partition_totals.h"

#include <algorithm>
#include <ranges>

#include "compiler/passes/aggregation/aggregate_algebra.h"
#include "compiler/passes/normalize/barriers.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

bool AggregatesPartition(const WindowCall& call, const Window& window) {
  const auto covers_all_rows = [&](const std::optional<int64_t>& bound) {
    return !bound || (call.frame.is_range && window.order.empty());
  };
  return !call.frame.excludes_current_row && covers_all_rows(call.frame.start) &&
         covers_all_rows(call.frame.end) &&
         !HasProperty(call.call.function, FunctionProperty::kRanksPeers | FunctionProperty::kPositional);
}

// The Aggregate with one row per partition of a Window.
struct PartitionAggregate {
  PartitionAggregate(const PlanPtr& node, PassContext& context) : builder(context) {
    const Window& window = *node->GetIf<Window>();
    size_t index = node->inputs.front()->columns.size();
    for (const WindowCall& call : window.calls) {
      const PlanColumn& column = node->columns[index++];
      totals[column.id] = builder.AddCall(call.call, column.type);
    }
    for (const ExpressionPtr& partition : window.partitions) groups.push_back(builder.AddGroup(partition));
  }

  AggregateBuilder builder;
  Substitution totals;                // by the output of each call
  std::vector<ExpressionPtr> groups;  // parallel to Window::partitions
};

PlanPtr RewriteWindow(const PlanPtr& plan, const Window& window, PassContext& context) {
  const PlanPtr& input = plan->inputs.front();
  const auto is_total = [&](const WindowCall& call) {
    return AggregatesPartition(call, window) &&
           !HasProperty(call.call.function,
                        FunctionProperty::kQuantile | FunctionProperty::kArgumentOfExtreme);
  };
  if (!std::ranges::all_of(window.calls, is_total) || DependsOnTies(context.analyzer, input)) return plan;
  auto [builder, totals, groups] = PartitionAggregate(plan, context);
  Substitution renaming;
  const PlanPtr aggregate = context.CopyPlan(builder.Build(input), renaming);
  for (auto& [column, total] : totals) total = Substitute(total, renaming);
  std::vector<ExpressionPtr> conjuncts;
  conjuncts.reserve(groups.size());
  for (size_t group = 0; group < groups.size(); ++group) {
    conjuncts.push_back(MakePredicate(Function::kIsNotDistinctFrom,
                                      {window.partitions[group], Substitute(groups[group], renaming)}));
  }
  // Every row has a match. Only a left join tells DeferLookups so, but an inner join masks no column.
  const JoinType type =
      context.ChooseRewrite("inner join with totals", plan, false) ? JoinType::kInner : JoinType::kLeft;
  return MakeProjection(MakeJoin(type, input, aggregate, MakeConjunction(std::move(conjuncts))),
                        plan->columns, totals);
}

ExpressionPtr ReadFromAggregate(const ExpressionPtr& expression, const Window& window,
                                const PartitionAggregate& aggregate) {
  for (size_t index = 0; index < window.partitions.size(); ++index) {
    if (AreEqual(expression, window.partitions[index])) return aggregate.groups[index];
  }
  if (IsColumn(expression)) return Substitute(expression, aggregate.totals);
  return MapArguments(expression, [&](const ExpressionPtr& argument) {
    return ReadFromAggregate(argument, window, aggregate);
  });
}

// Whether equal rows of the first input of `plan` give equal output rows.
bool HandlesRowsIndependently(const PlanPtr& plan) {
  const auto* join = plan->GetIf<Join>();
  return join != nullptr ? join->type != JoinType::kFull
                         : plan->GetIf<Filter>() != nullptr || plan->GetIf<Project>() != nullptr;
}

PlanPtr RewriteDistinct(const PlanPtr& plan, PassContext& context) {
  std::vector<PlanPtr> consumers = {plan};
  PlanPtr node = plan->inputs.front();
  for (; HandlesRowsIndependently(node); node = node->inputs.front()) consumers.push_back(node);
  const auto* window = node->GetIf<Window>();
  if (window == nullptr ||
      !std::ranges::all_of(window->partitions, AreEqualValuesIdentical, &Expression::type) ||
      !std::ranges::all_of(window->calls,
                           [&](const WindowCall& call) { return AggregatesPartition(call, *window); }))
    return plan;
  PartitionAggregate aggregate(node, context);
  // An aggregate without groups would output a row for an empty input.
  if (!aggregate.builder.HasGroups()) aggregate.builder.AddGroup(MakeBoolean(true));
  PlanPtr result = aggregate.builder.Build(node->inputs.front());
  for (const PlanPtr& consumer : std::views::reverse(consumers)) {
    Operator op = MapExpressions(
        consumer->op, [&](const ExpressionPtr& old) { return ReadFromAggregate(old, *window, aggregate); });
    std::vector<PlanPtr> inputs = consumer->inputs;
    inputs.front() = result;
    ColumnSet columns = GetColumns(result);
    columns.merge(GetColumns(inputs.back()));
    if (!std::ranges::includes(columns, GetReferencedColumns(op))) return plan;
    result = RebuildNode(consumer, std::move(op), std::move(inputs));
  }
  return result;
}

}  // namespace

PlanPtr AggregateDistinctPartitions(const PlanPtr& plan, PassContext& context) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    const auto* aggregate = node->GetIf<Aggregate>();
    return aggregate != nullptr && aggregate->calls.empty() ? RewriteDistinct(node, context) : node;
  });
}

PlanPtr JoinPartitionTotals(const PlanPtr& plan, PassContext& context) {
  return MoveBarriersBelowJoins(context.RewriteSecretNodes<Window>(plan, RewriteWindow), context);
}

}  // namespace tercet
