#include "compiler/passes/reduce_existence_joins.h"

#include <algorithm>

#include "compiler/passes/join_splitter.h"
#include "compiler/passes/sweep_join.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// Removes from `conjuncts` and returns, as `left operand <op> right operand`, an inequality that the extremes
// of its right operand decide. Null if there is none.
ExpressionPtr ExtractInequality(std::vector<ExpressionPtr>& conjuncts, const PlanPtr& join,
                                PassContext& context) {
  const ColumnSet left_columns = GetColumns(join->inputs[0]);
  const ColumnSet right_columns = GetColumns(join->inputs[1]);
  for (auto conjunct = conjuncts.begin(); conjunct != conjuncts.end(); ++conjunct) {
    if (!IsComparison(*conjunct) || (*conjunct)->function == "=" || CanFail(*conjunct)) continue;
    ExpressionPtr inequality =
        ReadsOnly((*conjunct)->arguments[0], left_columns) ? *conjunct : MirrorComparison(*conjunct);
    const ExpressionPtr& operand = inequality->arguments[1];
    if (!ReadsOnly(inequality->arguments[0], left_columns) || !ReadsOnly(operand, right_columns)) continue;
    // An owner column is constant in each owner's rows, so it costs nothing as a key.
    const auto& owner_columns = context.analyzer.GetPlacement(join->inputs[1]).owner_columns;
    if (std::ranges::all_of(GetColumns(operand),
                            [&](ColumnId column) { return owner_columns.contains(column); }))
      continue;
    conjuncts.erase(conjunct);
    return inequality;
  }
  return nullptr;
}

ExpressionPtr CompareWithExtremes(const ExpressionPtr& inequality, Demand& demand) {
  std::vector<ExpressionPtr> alternatives;
  for (const auto& [direction, function] : {std::pair('<', "max"), std::pair('>', "min")}) {
    if (inequality->function.find(direction) == std::string::npos) continue;
    alternatives.push_back(ReplaceArguments(
        inequality, {inequality->arguments[0], demand.AddMeasure({function, inequality->arguments[1]})}));
  }
  return MakePredicate("or", std::move(alternatives));
}

// Returns null unless SweepJoin applies.
PlanPtr SweepExistenceJoin(const PlanPtr& plan, const Join& join, PassContext& context) {
  const std::optional<SweptJoin> swept = SweepJoin(plan->inputs[0], plan->inputs[1], join.condition, {}, context);
  if (!swept) return nullptr;
  if (join.type == JoinType::kMark) return MakeProjection(swept->plan, plan->columns, {{plan->columns.back().id, swept->is_matched}});
  return MakeFilter(swept->plan, join.type == JoinType::kSemi ? swept->is_matched : MakePredicate("not", {swept->is_matched}));
}

PlanPtr ReduceJoin(const PlanPtr& plan, const Join& join, PassContext& context) {
  const PlanPtr& right = plan->inputs[1];
  if (join.type <= JoinType::kFull || context.IsPublic(right)) return plan;
  std::vector<ExpressionPtr> conjuncts = SplitConjunction(join.condition);
  const ExpressionPtr inequality = ExtractInequality(conjuncts, plan, context);
  const bool has_second_inequality = inequality && std::ranges::any_of(conjuncts, IsOrderComparison);
  if (PlanPtr swept = has_second_inequality ? SweepExistenceJoin(plan, join, context) : nullptr) return swept;
  JoinSplitter splitter(plan, context);
  ExpressionPtr condition = splitter.SplitCondition(MakeConjunction(conjuncts));
  Demand& demand = splitter.GetDemand(1);
  if (inequality) condition = MakeConjunction({condition, CompareWithExtremes(inequality, demand)});
  PartialAggregate reduced = AggregatePartially(right, demand, context);
  if (context.IsSecret(reduced.plan)) reduced = AggregateFully(reduced, demand, context);
  if (reduced.plan == right) return plan;
  for (const Demand::Item& key : splitter.GetDemand(0).items)
    reduced.values[key.placeholder] = key.measure.argument;
  return RebuildNode(plan, Join{join.type, reduced.Resolve(condition)}, {plan->inputs[0], reduced.plan});
}

}  // namespace

PlanPtr ReduceExistenceJoins(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Join>(plan, ReduceJoin);
}

}  // namespace tercet
