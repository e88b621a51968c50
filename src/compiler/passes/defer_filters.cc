#include "compiler/passes/defer_filters.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

bool ComputesDouble(const ExpressionPtr& expression) {
  return (expression->type == kDoubleType && !expression->arguments.empty()) ||
         std::ranges::any_of(expression->arguments, ComputesDouble);
}

PlanPtr DeferInputFilters(const PlanPtr& node, const Join& join, PlanAnalyzer& analyzer) {
  std::vector<PlanPtr> inputs = node->inputs;
  std::vector<ExpressionPtr> deferred;
  for (size_t side = 0; side < (join.type == JoinType::kInner ? 2 : 1); ++side) {
    const auto* filter = inputs[side]->GetIf<Filter>();
    if (filter == nullptr || CanFail(filter->predicate) || !ComputesDouble(filter->predicate) ||
        analyzer.GetPlacement(inputs[side]).placement != Placement::kSecret ||
        analyzer.GetRowBound(node) >= analyzer.GetRowBound(inputs[side]))
      continue;
    std::vector<ExpressionPtr> kept;
    std::ranges::partition_copy(SplitConjunction(filter->predicate), std::back_inserter(deferred),
                                std::back_inserter(kept), ComputesDouble);
    inputs[side] = MakeFilter(inputs[side]->inputs.front(), MakeConjunction(std::move(kept)));
  }
  return MakeFilter(ReplaceInputs(node, std::move(inputs)), MakeConjunction(std::move(deferred)));
}

}  // namespace

PlanPtr DeferFilters(const PlanPtr& plan, PassContext& context) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    const auto* join = node->GetIf<Join>();
    if (join == nullptr || join->type == JoinType::kFull || CanFail(join->condition)) return node;
    return DeferInputFilters(node, *join, context.analyzer);
  });
}

}  // namespace tercet
