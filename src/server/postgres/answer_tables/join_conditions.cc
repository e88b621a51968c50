#include "server/postgres/answer_tables/join_conditions.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/substitution_size.h"

namespace tercet::postgres {
namespace {

// `plan` with `comparison` in the condition of an inner join; null if no such join can take it.
PlanPtr AddJoinCondition(const PlanPtr& plan, const ExpressionPtr& comparison) {
  const auto add_to_input = [&](size_t index, const ExpressionPtr& condition) -> PlanPtr {
    std::vector<PlanPtr> inputs = plan->inputs;
    inputs[index] = AddJoinCondition(inputs[index], condition);
    return inputs[index] ? ReplaceInputs(plan, inputs) : nullptr;
  };
  const auto* sort = plan->GetIf<Sort>();
  if (plan->GetIf<Filter>() != nullptr ||
      (sort != nullptr && !sort->limit && sort->offset == 0 && !sort->barrier_id))
    return add_to_input(0, comparison);
  if (plan->GetIf<Project>() != nullptr) {
    const Substitution definitions = GetDefinitions(plan);
    return CanSubstitute({comparison}, definitions) ? add_to_input(0, Substitute(comparison, definitions))
                                                    : nullptr;
  }
  const auto* join = plan->GetIf<Join>();
  if (join == nullptr || join->type == JoinType::kFull) return nullptr;
  const auto reads_only_input = [&](size_t index) {
    return std::ranges::includes(GetColumns(plan->inputs[index]), GetColumns(comparison));
  };
  if (reads_only_input(0)) return add_to_input(0, comparison);
  if (join->type != JoinType::kInner) return nullptr;
  if (reads_only_input(1)) return add_to_input(1, comparison);
  return RebuildNode(plan, Join{.condition = MakeConjunction({join->condition, comparison})}, plan->inputs);
}

PlanPtr MoveComparisonsOfFilter(const PlanPtr& plan) {
  const auto* filter = plan->GetIf<Filter>();
  if (filter == nullptr) return plan;
  PlanPtr input = plan->inputs.front();
  std::vector<ExpressionPtr> remaining_conjuncts;
  for (const ExpressionPtr& conjunct : SplitConjunction(filter->predicate)) {
    const bool is_comparison = conjunct->kind == ExpressionKind::kFunction &&
                               HasProperty(conjunct->function, FunctionProperty::kComparison);
    if (PlanPtr joined = is_comparison ? AddJoinCondition(input, conjunct) : nullptr) {
      input = std::move(joined);
    } else {
      remaining_conjuncts.push_back(conjunct);
    }
  }
  return input == plan->inputs.front() ? plan : MakeFilter(input, MakeConjunction(remaining_conjuncts));
}

}  // namespace

PlanPtr MoveComparisonsIntoJoins(const PlanPtr& plan) {
  return TransformBottomUp(plan, MoveComparisonsOfFilter);
}

}  // namespace tercet::postgres
