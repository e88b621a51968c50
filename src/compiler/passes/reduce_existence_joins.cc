#include "compiler/passes/reduce_existence_joins.h"

#include <algorithm>

#include "compiler/passes/join_splitter.h"
#include "compiler/passes/sweep_residuals.h"
#include "plan/band_condition.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// Returns null unless SweepJoin applies.
PlanPtr SweepExistenceJoin(const PlanPtr& plan, const Join& join, PassContext& context) {
  const std::optional<SweptJoin> swept =
      SweepJoinWithResiduals(plan->inputs[0], plan->inputs[1], join.condition, {}, context);
  if (!swept) return nullptr;
  if (join.type == JoinType::kMark)
    return MakeProjection(swept->plan, plan->columns, {{plan->columns.back().id, swept->is_matched}});
  return MakeFilter(swept->plan, join.type == JoinType::kSemi
                                     ? swept->is_matched
                                     : MakePredicate(Function::kNot, {swept->is_matched}));
}

PlanPtr ReduceJoin(const PlanPtr& plan, const Join& join, PassContext& context) {
  const PlanPtr& right = plan->inputs[1];
  if (join.type <= JoinType::kFull || context.IsPublic(right)) return plan;
  // The extremes of the right side decide one plain inequality more cheaply.
  const std::vector<ExpressionPtr> conjuncts = SplitConjunction(join.condition);
  const bool is_range = std::ranges::count_if(conjuncts, IsOrderComparison) > 1 ||
                        std::ranges::any_of(conjuncts, [](const ExpressionPtr& conjunct) {
                          return IsCallOf(conjunct, {Function::kOr}) ||
                                 (IsOrderComparison(conjunct) && IsConstant(conjunct->arguments[1]));
                        });
  if (PlanPtr swept = is_range && !ParseBandCondition(plan, context.analyzer)
                          ? SweepExistenceJoin(plan, join, context)
                          : nullptr)
    return swept;
  JoinSplitter splitter(plan, context);
  const ExpressionPtr condition = splitter.SplitCondition(join.condition, {false, true});
  const AggregationRequirement& requirement = splitter.GetRequirement(1);
  PartialAggregate reduced = AggregatePartially(right, requirement, context);
  PartialAggregate combined = AggregateFully(reduced, requirement, context);
  if (combined.plan != reduced.plan &&
      (context.IsSecret(reduced.plan) || context.ChooseRewrite("combine right owners", right, false)))
    reduced = std::move(combined);
  if (reduced.plan == right) return plan;
  for (const AggregationRequirement::Item& key : splitter.GetRequirement(0).items)
    reduced.values[key.placeholder] = key.measure.argument;
  return RebuildNode(plan, Join{join.type, reduced.Resolve(condition)}, {plan->inputs[0], reduced.plan});
}

}  // namespace

PlanPtr ReduceExistenceJoins(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Join>(plan, ReduceJoin);
}

}  // namespace tercet
