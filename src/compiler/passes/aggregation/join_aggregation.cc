#include "compiler/passes/aggregation/join_aggregation.h"

#include <algorithm>
#include <array>
#include <functional>

#include "compiler/passes/aggregation/join_splitter.h"
#include "compiler/passes/joins/band_buckets.h"
#include "compiler/passes/joins/enumerate_join_values.h"
#include "compiler/passes/joins/null_padding.h"
#include "compiler/passes/joins/sweep_residuals.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/sweep_condition.h"

namespace tercet {
namespace {

// The most copies of the probe rows that a sweep sorts, one per combination of the build side's keys.
constexpr uint64_t kMaxProbeCopies = 16;

class JoinAggregator {
 public:
  JoinAggregator(const PlanPtr& plan, PassContext& context)
      : plan_(plan), join_(*plan->GetIf<Join>()), context_(context), splitter_(plan, context) {}

  PartialAggregate Aggregate(const AggregationRequirement& requirement) {
    Substitution values;
    for (const AggregationRequirement::Item& item : requirement.items) {
      values[item.placeholder] =
          item.IsKey() ? splitter_.SplitKey(item.measure.argument) : splitter_.SplitMeasure(item.measure);
    }
    const ExpressionPtr condition =
        SplitCondition({TestsExistence(0, requirement), TestsExistence(1, requirement)});
    PassGroupedColumns(requirement.grouped_columns);
    for (const size_t side : {0, 1})
      sides_[side] = AggregatePartially(plan_->inputs[side], splitter_.GetRequirement(side), context_);
    if (join_.type <= JoinType::kFull && context_.IsSecret(plan_)) {
      for (const size_t build : OrderBuildSides(condition)) {
        const bool may_build =
            join_.type == JoinType::kInner || (join_.type == JoinType::kLeft && build == 1);
        if (auto swept =
                may_build && requirement.allows_sweep ? Sweep(build, condition, values) : std::nullopt)
          return *swept;
      }
      AggregateOnShares(condition);
    }
    if (sides_[0].plan == plan_->inputs[0] && sides_[1].plan == plan_->inputs[1]) return {plan_};

    const Join join{join_.type, Resolve(condition)};
    for (const size_t side : {0, 1}) {
      if (IsNullSupplying(join_.type, side)) AdmitPaddedRows(side);
    }
    for (auto& [placeholder, value] : values) value = Resolve(value);
    return {RebuildNode(plan_, join, {sides_[0].plan, sides_[1].plan}), std::move(values)};
  }

 private:
  ExpressionPtr Resolve(const ExpressionPtr& expression) const {
    return sides_[0].Resolve(sides_[1].Resolve(expression));
  }

  ExpressionPtr SplitCondition(const std::array<bool, 2>& tests_existence) {
    ExpressionPtr condition = tests_existence[1] && context_.IsSecret(plan_)
                                  ? SplitBandByBuckets(plan_, tests_existence[0], splitter_, context_)
                                  : nullptr;
    return condition ? condition : splitter_.SplitCondition(join_.condition, tests_existence);
  }

  // An interval costs one sort if its bounds come from the build side, and otherwise two.
  std::array<size_t, 2> OrderBuildSides(const ExpressionPtr& condition) const {
    const auto is_interval_of_left = [&](const ExpressionPtr& first, const ExpressionPtr& second) {
      const auto parsed = ParseSweepCondition({first, second}, sides_[1].plan, sides_[0].plan);
      return parsed && parsed->IsInterval() && parsed->HasOneProbeValue();
    };
    const std::vector<ExpressionPtr> conjuncts = SplitConjunction(Resolve(condition));
    return std::ranges::adjacent_find(conjuncts, is_interval_of_left) != conjuncts.end()
               ? std::array<size_t, 2>{0, 1}
               : std::array<size_t, 2>{1, 0};
  }

  // True if duplicates do not matter to `requirement`, and none of its measures reads `side`.
  bool TestsExistence(size_t side, const AggregationRequirement& requirement) {
    const auto is_sum = [](const AggregationRequirement::Item& item) {
      return item.measure.function == Function::kSum;
    };
    return (join_.type == JoinType::kInner || (join_.type == JoinType::kSemi && side == 0)) &&
           std::ranges::none_of(requirement.items, is_sum) &&
           std::ranges::all_of(splitter_.GetRequirement(side).items, &AggregationRequirement::Item::IsKey);
  }

  // The keys of the side `build` that `values` read, by placeholder.
  Substitution ListUsedKeys(size_t build, const Substitution& values) {
    ColumnSet used;
    for (const auto& [placeholder, value] : values) used.merge(GetColumns(value));
    Substitution keys;
    for (const AggregationRequirement::Item& item : splitter_.GetRequirement(build).items) {
      if (item.IsKey() && used.contains(item.placeholder))
        keys[item.placeholder] = sides_[build].values.at(item.placeholder);
    }
    return keys;
  }

  // A sweep outputs no column of its build side. This gives `probe` a column for each of the build side's
  // `keys`: the operand that `conjuncts` equate with it, or else each value of its domain in turn. False if
  // there are too many.
  bool ProvideKeys(size_t build, const Substitution& keys, PartialAggregate& probe,
                   std::vector<ExpressionPtr>& conjuncts) {
    const EquiJoinKeys equal = GetEquiJoinKeys(MakeConjunction(conjuncts), probe.plan, sides_[build].plan);
    uint64_t copy_count = 1;
    for (const auto& [placeholder, key] : keys) {
      const auto operand =
          std::ranges::find_if(equal.right, [&](const ExpressionPtr& other) { return AreEqual(other, key); });
      if (operand != equal.right.end()) {
        probe.values[placeholder] = equal.left[operand - equal.right.begin()];
        continue;
      }
      const ValueBounds bounds = context_.analyzer.GetBounds(sides_[build].plan, key);
      if (!bounds.domain) return false;
      copy_count *= bounds.domain->size();
      if (copy_count > kMaxProbeCopies) return false;
      Values domain;
      for (const SqlValue& value : *bounds.domain) domain.rows.push_back({value});
      if (bounds.is_nullable) domain.rows.push_back({SqlValue{}});
      const PlanColumn column = context_.MakeFreshColumn(key->type);
      probe.plan = MakeJoin(JoinType::kInner, probe.plan, MakeNode(std::move(domain), {}, {column}),
                            MakeBoolean(true));
      probe.values[placeholder] = MakeColumn(column);
      conjuncts.push_back(MakePredicate(Function::kIsNotDistinctFrom, {MakeColumn(column), key}));
    }
    return true;
  }

  // Combines each row of the other side with all of its matches in the side `build`, if SweepJoin applies.
  std::optional<PartialAggregate> Sweep(size_t build, const ExpressionPtr& condition, Substitution values) {
    std::vector<ExpressionPtr> conjuncts = SplitConjunction(Resolve(condition));
    if (std::ranges::none_of(conjuncts, IsOrderComparison)) return std::nullopt;
    const Substitution keys = ListUsedKeys(build, values);
    PartialAggregate probe = sides_[1 - build];
    if (!keys.empty() && (join_.type != JoinType::kInner || !ProvideKeys(build, keys, probe, conjuncts)))
      return std::nullopt;
    std::vector<AggregationRequirement::Item> items = splitter_.GetRequirement(build).items;
    std::erase_if(items, std::mem_fn(&AggregationRequirement::Item::IsKey));
    std::vector<DecomposableCall> measures;
    measures.reserve(items.size());
    for (const AggregationRequirement::Item& item : items)
      measures.push_back({item.measure.function, sides_[build].values.at(item.placeholder)});
    const std::optional<SweptJoin> swept = SweepJoinWithResiduals(
        probe.plan, sides_[build].plan, MakeConjunction(std::move(conjuncts)), measures, context_);
    if (!swept) return std::nullopt;
    const bool is_inner = join_.type == JoinType::kInner;
    for (size_t index = 0; index < items.size(); ++index) {
      const ExpressionPtr& total = swept->totals[index];
      probe.values[items[index].placeholder] =
          is_inner ? total
                   : MakeCase({swept->is_matched, total, EvaluateOnPadding(build, items[index].measure)});
    }
    for (auto& [placeholder, value] : values) value = probe.Resolve(value);
    return PartialAggregate{is_inner ? MakeFilter(swept->plan, swept->is_matched) : swept->plan,
                            std::move(values)};
  }

  void PassGroupedColumns(ColumnSet grouped) {
    const auto [left, right, equalities] =
        GetEquiJoinKeys(join_.condition, plan_->inputs[0], plan_->inputs[1]);
    for (size_t index = 0; index < left.size(); ++index) {
      ColumnSet pair = GetPlainColumns({left[index], right[index]});
      if (std::ranges::find_first_of(pair, grouped) != pair.end()) grouped.merge(pair);
    }
    for (const size_t side : {0, 1}) splitter_.GetRequirement(side).grouped_columns = grouped;
  }

  bool HasManyOwners(const PlanPtr& input) const {
    return context_.IsLocal(input) && context_.analyzer.GetPlacement(input).owners.size() > kMaxLookedUpRowsPerKey;
  }

  // True if `side` is unique on `join_keys`, or is so at each of few owners and would not become unique by
  // combining them.
  bool IsLookupSide(size_t side, const ColumnSet& join_keys) {
    const PartialAggregate& partial = sides_[side];
    if (context_.analyzer.IsUnique(partial.plan, join_keys)) return true;
    const auto is_other_key = [&](const AggregationRequirement::Item& item) {
      return item.IsKey() && !ReadsOnly(partial.values.at(item.placeholder), join_keys);
    };
    return context_.analyzer.GetPlacement(partial.plan).owners.size() <= kMaxLookedUpRowsPerKey &&
           context_.analyzer.IsUniquePerOwner(partial.plan, join_keys) &&
           std::ranges::any_of(splitter_.GetRequirement(side).items, is_other_key);
  }

  // A bound on the rows of `partial`, which stands for `side`, that have one value of the join key.
  uint64_t BoundMatches(size_t side, const PartialAggregate& partial, const ExpressionPtr& condition) const {
    const PartialAggregate& other = sides_[1 - side];
    const EquiJoinKeys keys =
        GetEquiJoinKeys(partial.Resolve(other.Resolve(condition)), partial.plan, other.plan);
    return context_.analyzer.GetGroupSizeBound(partial.plan, GetPlainColumns(keys.left));
  }

  // Combines a side's rows across owners before the join where that makes the aggregate above unnecessary, or
  // where the join would otherwise pair a row with several: an inner join can look up its unique side
  // instead.
  void AggregateOnShares(const ExpressionPtr& condition) {
    const auto has_lookup_side = [&] {
      const EquiJoinKeys keys = GetEquiJoinKeys(Resolve(condition), sides_[0].plan, sides_[1].plan);
      return IsLookupSide(0, GetPlainColumns(keys.left)) || IsLookupSide(1, GetPlainColumns(keys.right));
    };
    for (const size_t side : {1, 0}) {
      const AggregationRequirement& requirement = splitter_.GetRequirement(side);
      const bool is_grouped_above = !requirement.ListKeys().empty() && requirement.IsGroupedAbove();
      const bool stays_with_owners = side == 0 && context_.IsLocal(sides_[0].plan) &&
          !(join_.type == JoinType::kInner && HasManyOwners(sides_[1].plan));
      const bool is_looked_up =
          side == 1 && join_.type == JoinType::kLeft && !context_.IsPublic(sides_[1].plan);
      const bool is_many_to_many = !has_lookup_side();
      const uint64_t group_rows =
          context_.IsSecret(sides_[side].plan) ? CountRowsPerGroup(sides_[side], requirement, context_) : 1;
      if (!is_grouped_above && !is_looked_up && !is_many_to_many && group_rows < 2) continue;
      PartialAggregate combined = AggregateFully(sides_[side], requirement, context_);
      if (combined.plan == sides_[side].plan) continue;
      const bool saves_rows =
          is_grouped_above || group_rows >= kRowsPerEagerGroup ||
          ((is_looked_up || (!stays_with_owners && is_many_to_many)) &&
           BoundMatches(side, combined, condition) < BoundMatches(side, sides_[side], condition));
      if (context_.ChooseRewrite(side == 0 ? "combine left owners" : "combine right owners",
                                 plan_->inputs[side], saves_rows))
        sides_[side] = std::move(combined);
    }
  }

  // A padded row stands for one row in which all of the side's columns are NULL.
  ExpressionPtr EvaluateOnPadding(size_t side, const DecomposableCall& measure) const {
    return SubstituteNulls(measure.EvaluateOnRow(), GetColumns(plan_->inputs[side]));
  }

  void AdmitPaddedRows(size_t side) {
    for (const auto& [placeholder, measure] : splitter_.GetRequirement(side).items) {
      ExpressionPtr& value = sides_[side].values.at(placeholder);
      value = SelectUnlessPadded(sides_[side].plan, value, EvaluateOnPadding(side, measure), context_);
    }
  }

  const PlanPtr& plan_;
  const Join& join_;
  PassContext& context_;
  JoinSplitter splitter_;
  std::array<PartialAggregate, 2> sides_;
};

}  // namespace

PartialAggregate AggregateBelowJoin(const PlanPtr& plan, const AggregationRequirement& requirement,
                                    PassContext& context) {
  ColumnSet key_columns;
  for (const ExpressionPtr& key : requirement.ListKeys()) key_columns.merge(GetColumns(key));
  const bool outputs_pairs = plan->GetIf<Join>()->type <= JoinType::kFull;
  if (const PlanPtr equi_join = outputs_pairs ? EnumerateComparedValues(plan, key_columns, context) : nullptr) {
    PartialAggregate result = JoinAggregator(equi_join, context).Aggregate(requirement);
    if (result.plan != equi_join) return result;
  }
  return JoinAggregator(plan, context).Aggregate(requirement);
}

}  // namespace tercet
