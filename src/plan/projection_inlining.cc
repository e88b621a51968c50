#include "plan/projection_inlining.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// A plan, and the outputs of the original plan that are still to be computed from its columns.
struct InlinedPlan {
  PlanPtr plan;
  Substitution pending;
};

InlinedPlan Materialize(const InlinedPlan& inlined, const PlanPtr& original) {
  return {MakeProjection(inlined.plan, original->columns, inlined.pending), {}};
}

bool CanDeferProjection(const PlanPtr& parent, size_t input_index, const Substitution& pending) {
  if (parent->GetIf<Union>() != nullptr) return false;
  const auto* join = parent->GetIf<Join>();
  const bool accepts_only_columns = parent->GetIf<Sort>() != nullptr || parent->GetIf<Window>() != nullptr ||
                                    (join != nullptr && IsNullSupplying(join->type, input_index));
  return std::ranges::all_of(pending, [&](const auto& definition) {
    const ExpressionPtr& expression = definition.second;
    return IsColumn(expression) || (!accepts_only_columns && CanRelocate(expression));
  });
}

InlinedPlan Inline(const PlanPtr& plan) {
  if (plan->inputs.empty()) return {plan, {}};
  std::vector<PlanPtr> inputs;
  Substitution pending;
  for (const PlanPtr& original : plan->inputs) {
    InlinedPlan input = Inline(original);
    if (!CanDeferProjection(plan, inputs.size(), input.pending)) input = Materialize(input, original);
    inputs.push_back(input.plan);
    pending.merge(input.pending);
  }
  if (plan->GetIf<Project>() != nullptr) {
    Substitution definitions = GetDefinitions(plan);
    for (auto& [column, expression] : definitions) expression = Substitute(expression, pending);
    return {inputs.front(), std::move(definitions)};
  }
  if (pending.empty()) return {ReplaceInputs(plan, std::move(inputs)), {}};
  Operator op = MapExpressions(plan->op, [&](const ExpressionPtr& old) { return Substitute(old, pending); });
  const ColumnSet outputs = plan->GetIf<Aggregate>() != nullptr ? ColumnSet{} : GetColumns(plan);
  std::erase_if(pending, [&](const auto& definition) { return !outputs.contains(definition.first); });
  return {RebuildNode(plan, std::move(op), std::move(inputs)), std::move(pending)};
}

}  // namespace

PlanPtr InlineProjections(const PlanPtr& plan) { return Materialize(Inline(plan), plan).plan; }

}  // namespace tercet
