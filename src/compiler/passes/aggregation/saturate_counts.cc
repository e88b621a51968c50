#include "compiler/passes/aggregation/saturate_counts.h"

#include "compiler/passes/aggregation/aggregate_algebra.h"
#include "plan/analysis/saturating_counts.h"

namespace tercet {
namespace {

PlanPtr SaturateOutputs(const PlanPtr& local, const ColumnSet& saturating_columns, PassContext& context) {
  std::vector<PlanColumn> columns = local->columns;
  std::erase_if(columns, [&](const PlanColumn& column) {
    return !saturating_columns.contains(column.id) ||
           context.analyzer.GetBounds(local, MakeColumn(column)).range.maximum <= kSaturatedCount;
  });
  if (columns.empty()) return local;
  Substitution definitions;
  const PlanPtr copy = context.CopyPlan(local, definitions);
  for (const PlanColumn& column : columns) {
    const ExpressionPtr count = definitions.at(column.id);
    // LEAST ignores a NULL.
    definitions[column.id] = ApplyFilter(
        MakeFunction(Function::kLeast, {count, MakeInteger(kSaturatedCount, column.type)}, column.type),
        context.analyzer.GetBounds(local, MakeColumn(column)).is_nullable ? MakePredicate(Function::kIsNotNull, {count})
                                                                          : nullptr);
  }
  return MakeProjection(copy, local->columns, definitions);
}

}  // namespace

PlanPtr SaturateCounts(const PlanPtr& plan, PassContext& context) {
  const ColumnSet columns = FindSaturatingColumns(context.analyzer, plan, MakeColumns(plan->columns));
  if (columns.empty()) return plan;
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    if (!context.IsSecret(node)) return node;
    return MapInputs(node, [&](const PlanPtr& input) {
      return context.IsLocal(input) ? SaturateOutputs(input, columns, context) : input;
    });
  });
}

}  // namespace tercet
