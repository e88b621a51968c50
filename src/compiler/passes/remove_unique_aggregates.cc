#include "compiler/passes/remove_unique_aggregates.h"

#include "compiler/passes/aggregate_algebra.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

PlanPtr RemoveIfUnique(const PlanPtr& plan, const Aggregate& aggregate, PassContext& context) {
  const PlanPtr& input = plan->inputs.front();
  if (aggregate.groups.empty() || !context.analyzer.IsUnique(input, GetPlainColumns(aggregate.groups)))
    return plan;
  Substitution definitions = GetDefinitions(plan);
  for (size_t index = 0; index < aggregate.calls.size(); ++index) {
    const std::optional<DecomposableCall> measure = ToMeasure(aggregate.calls[index]);
    if (!measure) return plan;
    const PlanColumn& column = GetCallColumn(plan, index);
    definitions[column.id] = FinishCall(aggregate.calls[index], measure->EvaluateOnRow(), column.type);
  }
  return MakeProjection(input, plan->columns, definitions);
}

}  // namespace

PlanPtr RemoveUniqueAggregates(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Aggregate>(plan, RemoveIfUnique);
}

PlanPtr RemoveUniquePublicAggregates(const PlanPtr& plan, PassContext& context) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    const auto* aggregate = node->GetIf<Aggregate>();
    return aggregate != nullptr && context.IsPublic(node) ? RemoveIfUnique(node, *aggregate, context) : node;
  });
}

}  // namespace tercet
