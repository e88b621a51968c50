#include "compiler/passes/distribute_joins.h"

#include <algorithm>

#include "compiler/passes/column_path.h"
#include "compiler/passes/join_keys.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

// Whether a secret operator of `plan` joins or groups by `column`, and so leaves its rows on an index of it.
bool IsAlignedBy(const PlanPtr& plan, ColumnId column, PassContext& context) {
  return std::ranges::any_of(TraceColumnPath(plan, column), [&](const ColumnStep& step) {
    const bool is_join_key = step.node->GetIf<Join>() != nullptr &&
                             GetJoinKeyColumns(step.node, step.input).contains(step.input_column);
    return context.IsSecret(step.node) && (is_join_key || step.node->GetIf<Aggregate>() != nullptr);
  });
}

bool HasUnalignedInput(const PlanPtr& united, const ColumnSet& key, PassContext& context) {
  return !key.empty() && std::ranges::any_of(united->inputs, [&](const PlanPtr& input) {
    const Substitution columns = MapColumnsByIndex(united, input);
    const auto is_aligned = [&](ColumnId column) {
      return IsAlignedBy(input, columns.at(column)->column, context);
    };
    return context.IsSecret(input) && std::ranges::none_of(key, is_aligned);
  });
}

// Each secret input of `united`, and the union of the others, with the ColumnIds of `united`.
std::vector<PlanPtr> SplitUnion(const PlanPtr& united, const PassContext& context) {
  std::vector<PlanPtr> parts;
  std::vector<PlanPtr> others;
  for (const PlanPtr& input : united->inputs) (context.IsSecret(input) ? parts : others).push_back(input);
  if (!others.empty())
    parts.push_back(others.size() == 1 ? others.front() : MakeNode(Union{}, others, united->columns));
  for (PlanPtr& part : parts) part = MakeProjection(part, united->columns, MapColumnsByIndex(united, part));
  return parts;
}

PlanPtr DistributeJoin(const PlanPtr& plan, const Join& /*join*/, PassContext& context) {
  for (const size_t side : {0, 1}) {
    const PlanPtr& united = plan->inputs[side];
    if (united->GetIf<Union>() == nullptr || !IsLookup(plan, 1 - side, context.analyzer) ||
        !context.IsLocal(plan->inputs[1 - side]) ||
        context.analyzer.GetRowBound(plan->inputs[1 - side]) < kFewValuesBound ||
        DependsOnTies(context.analyzer, plan->inputs[1 - side]) ||
        !HasUnalignedInput(united, GetJoinKeyColumns(plan, side), context))
      continue;
    std::vector<PlanPtr> joins = SplitUnion(united, context);
    for (PlanPtr& part : joins) {
      std::vector<PlanPtr> inputs = plan->inputs;
      inputs[side] = part;
      part = CopyWithFreshIds(ReplaceInputs(plan, std::move(inputs)), context.next_column_id);
    }
    return MakeNode(Union{}, std::move(joins), plan->columns);
  }
  return plan;
}

}  // namespace

PlanPtr DistributeJoins(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Join>(plan, DistributeJoin);
}

}  // namespace tercet
