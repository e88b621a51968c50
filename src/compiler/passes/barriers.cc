#include "compiler/passes/barriers.h"

#include "common/error.h"
#include "plan/expression_traits.h"
#include "plan/reproducible_calls.h"

namespace tercet {
namespace {

size_t GetBarrierId(const PlanPtr& barrier) { return barrier->GetIf<Sort>()->barrier_id.value(); }

}  // namespace

PlanPtr MakeBarrier(const PlanPtr& plan, size_t barrier_id) {
  // The limit keeps filters and aggregations above it, and the keys keep its columns.
  Sort barrier{.limit = UINT64_MAX, .barrier_id = barrier_id};
  for (const PlanColumn& column : plan->columns) barrier.keys.push_back({MakeColumn(column)});
  return MakeNode(std::move(barrier), {plan}, plan->columns);
}

PlanPtr RemoveCleartextBarriers(const PlanPtr& plan, PassContext& context) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    if (!IsBarrier(node) || context.IsSecret(node->inputs.front())) return node;
    const PlanPtr& input = node->inputs.front();
    return MarkReproducibleCalls(input, FindSourceColumns(input, GetColumns(input)));
  });
}

PlanPtr FinishBarriers(const PlanPtr& plan, PassContext& context) {
  std::map<size_t, size_t> copy_counts;
  for (const PlanPtr& node : ListNodes(plan)) {
    if (IsBarrier(node)) ++copy_counts[GetBarrierId(node)];
  }
  if (copy_counts.empty()) return plan;
  return TransformBottomUp(RemoveCleartextBarriers(plan, context), [&](const PlanPtr& node) {
    if (!IsBarrier(node)) return node;
    if (copy_counts.at(GetBarrierId(node)) == 1) return node->inputs.front();
    const ColumnSet keys = GetReferencedColumns(node->op);
    return ReplaceInputs(node, {SelectColumns(node->inputs.front(), {keys.begin(), keys.end()})});
  });
}

std::map<size_t, PlanPtr> ChooseEvaluatedBarriers(const PlanPtr& plan) {
  std::map<size_t, PlanPtr> barriers;
  for (const PlanPtr& node : ListNodes(plan)) {
    if (IsBarrier(node)) barriers.emplace(GetBarrierId(node), node);
  }
  return barriers;
}

std::vector<ExpressionPtr> MapBarrierOutputs(const PlanPtr& barrier, const PlanPtr& evaluated) {
  std::vector<ExpressionPtr> keys = GetExpressions(barrier->op);
  const size_t key_count = keys.size();
  std::vector<ExpressionPtr> outputs;
  for (const PlanColumn& column : barrier->columns) {
    const size_t index = FindOrAppend(keys, MakeColumn(column));
    Check(index < key_count, "a rewrite has added a column to one copy of a subplan that is evaluated once");
    outputs.push_back(evaluated->GetIf<Sort>()->keys.at(index).expression);
  }
  return outputs;
}

}  // namespace tercet
