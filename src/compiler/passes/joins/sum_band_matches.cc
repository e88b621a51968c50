#include "compiler/passes/joins/sum_band_matches.h"

#include <algorithm>

#include "compiler/passes/aggregation/join_splitter.h"
#include "plan/band_condition.h"
#include "plan/expression_simplifier.h"
#include "plan/signed_zero.h"

namespace tercet {
namespace {

class MatchSummer {
 public:
  MatchSummer(const PlanPtr& plan, size_t build_side, PassContext& context)
      : plan_(plan),
        join_(plan->inputs.front()),
        type_(join_->GetIf<Join>()->type),
        build_side_(build_side),
        build_(join_->inputs[build_side]),
        context_(context),
        splitter_(join_, context) {}

  // Null if the aggregate needs more of the build side than sums and columns with few values.
  PlanPtr Rewrite() {
    const Aggregate& aggregate = *plan_->GetIf<Aggregate>();
    const auto resolve_key = [&](const ExpressionPtr& key) { return Resolve(splitter_.SplitKey(key)); };
    AggregateBuilder builder(context_);
    builder.AddGroupsOf(plan_,
                        std::get<Aggregate>(MapExpressions(Aggregate{aggregate.groups}, resolve_key)).groups);
    Substitution results;
    for (size_t index = 0; index < aggregate.calls.size(); ++index) {
      const AggregateCall& call = aggregate.calls[index];
      const PlanColumn& column = GetCallColumn(plan_, index);
      if (const std::optional<DecomposableCall> measure = ToMeasure(call)) {
        const ExpressionPtr total =
            builder.AddMeasure({measure->function, Resolve(splitter_.SplitMeasure(*measure))});
        results[column.id] = FinishCall(call, total, column.type);
      } else if (call.is_distinct) {
        const Operator resolved = MapExpressions(Aggregate{.calls = {call}}, resolve_key);
        results[column.id] = builder.AddCall(std::get<Aggregate>(resolved).calls.front(), column.type);
      } else {
        return nullptr;
      }
    }
    if (!is_supported_) return nullptr;
    const PlanPtr join = RebuildNode(join_, Join{type_, join_->GetIf<Join>()->condition, matches_},
                                     {join_->inputs[1 - build_side_], build_});
    if (!ParseBandCondition(join, context_.analyzer)) return nullptr;
    return MakeProjection(builder.Build(join), plan_->columns, results);
  }

 private:
  // Replaces the placeholders in `expression` by their values in a single row.
  ExpressionPtr Resolve(const ExpressionPtr& expression) {
    for (const size_t side : {0, 1}) {
      for (const AggregationRequirement::Item& item : splitter_.GetRequirement(side).items) {
        if (values_.contains(item.placeholder)) continue;
        const ExpressionPtr value = item.IsKey() ? item.measure.argument : item.measure.EvaluateOnRow();
        values_[item.placeholder] =
            side == build_side_ ? AddBuildValue(value, item.measure.function == Function::kSum) : value;
      }
    }
    return Substitute(expression, values_);
  }

  // An extreme is exact if its argument is a key.
  ExpressionPtr AddBuildValue(const ExpressionPtr& value, bool is_summed) {
    ExpressionPtr result = is_summed ? AddSum(value) : AddKey(value);
    if (type_ == JoinType::kInner) return result;
    if (!is_matched_) is_matched_ = MakePredicate(Function::kIsNotNull, {AddKey(MakeBoolean(true))});
    return MakeCase({is_matched_, result, SubstituteNulls(value, GetColumns(value))});
  }

  ExpressionPtr AddKey(const ExpressionPtr& key) {
    const EquiJoinKeys equal =
        GetEquiJoinKeys(join_->GetIf<Join>()->condition, join_->inputs[1 - build_side_], build_);
    for (size_t index = 0; index < equal.right.size(); ++index) {
      if (AreEqual(equal.right[index], key) && AreEqualValuesIdentical(key->type)) return equal.left[index];
    }
    ExpressionPtr column = context_.AppendColumn(build_, key);
    matches_.keys.insert(column->column);
    return column;
  }

  // A column of its own, because the condition or a key may read the same one.
  ExpressionPtr AddSum(const ExpressionPtr& value) {
    is_supported_ &= IsExactType(value->type);
    std::vector<PlanColumn> columns = build_->columns;
    const PlanColumn column = columns.emplace_back(context_.MakeFreshColumn(value->type));
    build_ = MakeProjection(build_, columns, {{column.id, value}});
    matches_.sums.insert(column.id);
    return MakeColumn(column);
  }

  const PlanPtr& plan_;
  const PlanPtr& join_;
  JoinType type_;
  size_t build_side_;
  PlanPtr build_;
  PassContext& context_;
  JoinSplitter splitter_;
  Substitution values_;  // by placeholder
  SummedMatches matches_;
  ExpressionPtr is_matched_;  // of a left join, once it is needed
  bool is_supported_ = true;
};

// The join outputs the probe rows, so the larger input is the better build side.
PlanPtr SumMatches(const PlanPtr& plan, const Aggregate& /*aggregate*/, PassContext& context) {
  const PlanPtr& join = plan->inputs.front();
  if (!IsManyToManyInequalityJoin(join, context)) return plan;
  const size_t larger_side =
      context.analyzer.GetRowBound(join->inputs[0]) > context.analyzer.GetRowBound(join->inputs[1]) ? 0 : 1;
  for (const size_t build_side : {larger_side, 1 - larger_side}) {
    if (build_side == 0 && join->GetIf<Join>()->type == JoinType::kLeft) continue;
    if (PlanPtr result = MatchSummer(plan, build_side, context).Rewrite()) return result;
  }
  return plan;
}

}  // namespace

PlanPtr SumBandMatches(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Aggregate>(plan, SumMatches);
}

bool IsManyToManyInequalityJoin(const PlanPtr& plan, PassContext& context) {
  const auto* join = plan->GetIf<Join>();
  return join != nullptr && join->type <= JoinType::kLeft && context.IsSecret(plan) &&
         std::ranges::any_of(SplitConjunction(join->condition), IsOrderComparison) &&
         HasManyRowsPerKey(join->condition, plan->inputs[0], plan->inputs[1], context.analyzer);
}

bool CanSumBandMatches(const PlanPtr& plan, PassContext& context) {
  return SumMatches(plan, *plan->GetIf<Aggregate>(), context) != plan;
}

}  // namespace tercet
