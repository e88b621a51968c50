#include "compiler/passes/barriers.h"

#include <algorithm>

#include "common/error.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/reproducible_calls.h"

namespace tercet {
namespace {

size_t GetBarrierId(const PlanPtr& barrier) { return barrier->GetIf<Sort>()->barrier_id.value(); }

// `projection` selects the columns of its input, a barrier, that the operators above read. Those that are no
// keys have been pushed into this copy alone, because shares do not support their expressions.
PlanPtr AddReadColumns(const PlanPtr& projection, std::set<size_t>& extended_ids) {
  const PlanPtr& barrier = projection->inputs.front();
  Sort sort = *barrier->GetIf<Sort>();
  ColumnSet columns = GetReferencedColumns(sort);
  const size_t key_count = sort.keys.size();
  for (const ColumnId column : GetReferencedColumns(projection->op)) {
    if (columns.insert(column).second) sort.keys.push_back({MakeColumn(FindColumn(barrier, column))});
  }
  if (sort.keys.size() > key_count && !extended_ids.insert(GetBarrierId(barrier)).second) {
    throw UserError(
        "the query reads a floating-point aggregate of several owners more than once, and each time applies "
        "a "
        "function that shares do not support to its groups; apply that function inside the aggregating "
        "query");
  }
  const PlanPtr input = SelectColumns(barrier->inputs.front(), {columns.begin(), columns.end()});
  return ReplaceInputs(projection, {MakeNode(std::move(sort), {input}, input->columns)});
}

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
  const PlanPtr projected =
      TransformBottomUp(RemoveCleartextBarriers(plan, context), [&](const PlanPtr& node) {
        if (!IsBarrier(node)) return node;
        if (copy_counts.at(GetBarrierId(node)) == 1) return node->inputs.front();
        return MakeNode(Project{MakeColumns(node->columns)}, {node}, node->columns);
      });
  std::set<size_t> extended_ids;
  return TransformBottomUp(PruneColumns(projected, GetColumnIds(plan->columns)), [&](const PlanPtr& node) {
    return node->GetIf<Project>() != nullptr && IsBarrier(node->inputs.front())
               ? AddReadColumns(node, extended_ids)
               : node;
  });
}

std::map<size_t, PlanPtr> ChooseEvaluatedBarriers(const PlanPtr& plan) {
  std::map<size_t, PlanPtr> barriers;
  for (const PlanPtr& node : ListNodes(plan)) {
    if (!IsBarrier(node)) continue;
    PlanPtr& barrier = barriers[GetBarrierId(node)];
    if (!barrier || barrier->GetIf<Sort>()->keys.size() < node->GetIf<Sort>()->keys.size()) barrier = node;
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
    outputs.push_back(evaluated->GetIf<Sort>()->keys[index].expression);
  }
  return outputs;
}

}  // namespace tercet
