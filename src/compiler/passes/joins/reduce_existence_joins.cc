#include "compiler/passes/joins/reduce_existence_joins.h"

#include <algorithm>

#include "compiler/passes/aggregation/join_splitter.h"
#include "compiler/passes/joins/band_buckets.h"
#include "compiler/passes/joins/enumerate_join_values.h"
#include "compiler/passes/joins/sweep_residuals.h"
#include "plan/band_condition.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// For two unrelated inequalities, as between overlapping intervals: some row satisfies both if the extreme of
// one operand does, among the rows that satisfy the other.
std::optional<SweptJoin> SweepExtreme(const PlanPtr& plan, const Join& join, PassContext& context) {
  const ColumnSet right_columns = GetColumns(plan->inputs[1]);
  for (const ExpressionPtr& conjunct : SplitConjunction(join.condition)) {
    if (!IsOrderComparison(conjunct) || CanFail(conjunct)) continue;
    const ExpressionPtr comparison =
        ReadsOnly(conjunct->arguments[0], right_columns) ? conjunct : MirrorComparison(conjunct);
    const std::vector<ExpressionPtr>& operands = comparison->arguments;
    if (!ReadsOnly(operands[0], right_columns) || !ReadsOnly(operands[1], GetColumns(plan->inputs[0])))
      continue;
    std::vector<ExpressionPtr> others = SplitConjunction(join.condition);
    std::erase(others, conjunct);
    std::optional<SweptJoin> swept = SweepJoinWithResiduals(
        plan->inputs[0], plan->inputs[1], MakeConjunction(others),
        {{IsLess(comparison) ? Function::kMin : Function::kMax, operands[0]}}, context);
    if (!swept) continue;
    const ExpressionPtr is_satisfied = ReplaceArguments(comparison, {swept->totals.front(), operands[1]});
    swept->is_matched = MakeConjunction(
        {swept->is_matched, MakePredicate(Function::kCoalesce, {is_satisfied, MakeBoolean(false)})});
    return swept;
  }
  return std::nullopt;
}

// Returns null unless SweepJoin applies.
PlanPtr SweepExistenceJoin(const PlanPtr& plan, const Join& join, PassContext& context) {
  std::optional<SweptJoin> swept =
      SweepJoinWithResiduals(plan->inputs[0], plan->inputs[1], join.condition, {}, context);
  if (!swept) swept = SweepExtreme(plan, join, context);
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
  if (const PlanPtr equi_join = is_range ? EnumerateComparedValues(plan, {}, context) : nullptr)
    return ReduceJoin(equi_join, *equi_join->GetIf<Join>(), context);
  JoinSplitter splitter(plan, context);
  ExpressionPtr condition = SplitBandByBuckets(plan, /*tests_left_existence=*/false, splitter, context);
  if (PlanPtr swept = !condition && is_range && !ParseBandCondition(plan, context.analyzer)
                          ? SweepExistenceJoin(plan, join, context)
                          : nullptr)
    return swept;
  const bool has_buckets = condition != nullptr;
  if (!has_buckets) condition = splitter.SplitCondition(join.condition, {false, true});
  const AggregationRequirement& requirement = splitter.GetRequirement(1);
  PartialAggregate reduced = AggregatePartially(right, requirement, context);
  PartialAggregate combined = AggregateFully(reduced, requirement, context);
  if (combined.plan != reduced.plan &&
      (context.IsSecret(reduced.plan) || context.ChooseRewrite("combine right owners", right, has_buckets)))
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
