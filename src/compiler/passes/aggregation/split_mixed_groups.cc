#include "compiler/passes/aggregation/split_mixed_groups.h"

#include <algorithm>

#include "compiler/passes/aggregation/aggregate_algebra.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/analysis/overflow.h"
#include "plan/signed_zero.h"
#include "plan/sweep_condition.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxInnerGroupCount = uint64_t{1} << 16;
// The outer aggregate sorts the inner groups.
constexpr uint64_t kMinRowsPerInnerGroup = 1024;

bool IsSecretJoinOrFilter(const PlanPtr& plan, const PassContext& context) {
  return (plan->GetIf<Join>() != nullptr || plan->GetIf<Filter>() != nullptr) && context.IsSecret(plan);
}

// Restates each date_diff of two columns as the difference of their distances from a constant.
ExpressionPtr ExpandDateDifferences(const ExpressionPtr& expression) {
  ExpressionPtr call = MapArguments(expression, ExpandDateDifferences);
  if (!IsCallOf(call, {Function::kDateDiff}) || IsConstant(call->arguments[1]) ||
      IsConstant(call->arguments[2]))
    return call;
  const auto operands = SplitDistance(call);
  return operands ? MakeFunction(Function::kSubtract, {operands->begin(), operands->end()}, call->type)
                  : call;
}

// Lets the conditions in `plan` read the same operands as the groups.
PlanPtr ExpandConditions(const PlanPtr& plan, const PassContext& context) {
  if (!IsSecretJoinOrFilter(plan, context)) return plan;
  const PlanPtr node =
      MapInputs(plan, [&](const PlanPtr& input) { return ExpandConditions(input, context); });
  return RebuildNode(node, MapExpressions(node->op, ExpandDateDifferences), node->inputs);
}

class GroupSplitter {
 public:
  GroupSplitter(const PlanPtr& plan, PassContext& context)
      : plan_(plan), input_(plan->inputs.front()), context_(context), inner_(context) {}

  PlanPtr SplitAggregate(const Aggregate& aggregate) {
    std::vector<ExpressionPtr> groups;
    groups.reserve(aggregate.groups.size());
    for (const ExpressionPtr& group : aggregate.groups) {
      groups.push_back(ReadsOneInput(group, input_)
                           ? AddInnerGroup(group)
                           : ExtractOperands(mixed_groups_.emplace_back(ExpandDateDifferences(group))));
    }
    if (mixed_groups_.empty() || inner_group_count_ > kMaxInnerGroupCount) return plan_;
    AggregateBuilder outer(context_);
    outer.AddGroupsOf(plan_, groups);
    Substitution results;
    for (const auto& [call, column] : ListCalls(plan_)) {
      std::optional<DecomposableCall> measure = ToMeasure(call);
      if (measure) {
        measure->argument = inner_.AddMeasure(*measure);
      } else if (IsAdditiveDistinctCount(call)) {
        measure = {Function::kSum, inner_.AddCall(call, column.type)};
      } else {
        return plan_;
      }
      results[column.id] = FinishCall(call, outer.AddMeasure(*measure), column.type);
    }
    const bool is_promising =
        inner_group_count_ * kMinRowsPerInnerGroup <= context_.analyzer.GetRowBound(input_) &&
        (std::ranges::any_of(aggregate.calls, &AggregateCall::is_distinct) ||
         CountDomainCombinations(input_, mixed_groups_, context_) > kMaxDotProductGroups);
    if (!context_.ChooseRewrite("split mixed groups", plan_, is_promising)) return plan_;
    return MakeProjection(outer.Build(inner_.Build(ExpandConditions(input_, context_))), plan_->columns,
                          results);
  }

 private:
  bool ReadsOneInput(const ExpressionPtr& expression, const PlanPtr& plan) const {
    if (IsColumn(expression) || !IsSecretJoinOrFilter(plan, context_))
      return ReadsOnly(expression, GetColumns(plan));
    return std::ranges::any_of(plan->inputs,
                               [&](const PlanPtr& input) { return ReadsOneInput(expression, input); });
  }

  // Saturates above kMaxInnerGroupCount.
  uint64_t CountValues(const ExpressionPtr& expression) const {
    const ValueBounds bounds = context_.analyzer.GetBounds(input_, expression);
    const uint64_t null_count = bounds.is_nullable ? 1 : 0;
    if (bounds.domain) return bounds.domain->size() + null_count;
    const BigInt count = bounds.range.maximum - bounds.range.minimum + 1;
    return IsExactType(expression->type) && count <= kMaxInnerGroupCount ? count.get_ui() + null_count
                                                                         : UINT64_MAX;
  }

  ExpressionPtr AddInnerGroup(const ExpressionPtr& expression) {
    if (!ContainsEqual(inner_groups_, expression)) {
      inner_groups_.push_back(expression);
      inner_group_count_ = MultiplyBounds(inner_group_count_, std::max<uint64_t>(CountValues(expression), 1));
    }
    return inner_.AddGroup(expression);
  }

  // `expression` over the outputs of the inner aggregate. An operand may lie in a branch that a row does not
  // take, so it must not fail. A group of DOUBLEs would merge 0.0 with -0.0.
  ExpressionPtr ExtractOperands(const ExpressionPtr& expression) {
    if (GetColumns(expression).empty()) return expression;
    if (IsColumn(expression) && !AreEqualValuesIdentical(expression->type)) inner_group_count_ = UINT64_MAX;
    if (IsColumn(expression) ||
        (AreEqualValuesIdentical(expression->type) && ReadsOneInput(expression, input_) &&
         !CanRaiseError(expression, input_, context_.analyzer)))
      return AddInnerGroup(expression);
    return MapArguments(expression, [&](const ExpressionPtr& argument) { return ExtractOperands(argument); });
  }

  bool IsAdditiveDistinctCount(const AggregateCall& call) const {
    // A NULL operand would give one difference for all values of the other.
    const auto is_fixed = [&](const ExpressionPtr& operand) {
      return !context_.analyzer.GetBounds(input_, operand).is_nullable && !ObservesSignOfZero(operand) &&
             context_.analyzer.IsDetermined(input_, GetPlainColumns(call.arguments), GetColumns(operand));
    };
    const auto is_invertible = [&](const ExpressionPtr& group) {
      const auto is_inner_group = [&](const ExpressionPtr& operand) {
        return IsIntegerOrDecimal(operand->type) && ContainsEqual(inner_groups_, operand);
      };
      return IsCallOf(group, {Function::kAdd, Function::kSubtract}) &&
             std::ranges::all_of(group->arguments, is_inner_group) &&
             std::ranges::any_of(group->arguments, is_fixed);
    };
    return call.function == Function::kCount && std::ranges::all_of(mixed_groups_, is_invertible);
  }

  const PlanPtr& plan_;
  const PlanPtr& input_;
  PassContext& context_;
  AggregateBuilder inner_;
  std::vector<ExpressionPtr> inner_groups_;
  std::vector<ExpressionPtr> mixed_groups_;
  uint64_t inner_group_count_ = 1;
};

PlanPtr RewriteAggregate(const PlanPtr& plan, const Aggregate& aggregate, PassContext& context) {
  return GroupSplitter(plan, context).SplitAggregate(aggregate);
}

}  // namespace

PlanPtr SplitMixedGroups(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Aggregate>(plan, RewriteAggregate);
}

}  // namespace tercet
