#include "plan/analysis/source_bounds.h"

#include "plan/analysis/expression_bounds.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// The outputs of `plan` that a rewrite can compute from the rows of `input`.
Substitution MapOutputsToInput(const PlanPtr& plan, const PlanPtr& input) {
  if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr) return GetDefinitions(plan);
  if (plan->GetIf<Union>() != nullptr) return MapColumnsByIndex(plan, input);
  Substitution outputs;
  for (const PlanColumn& column : input->columns) outputs[column.id] = MakeColumn(column);
  return outputs;
}

}  // namespace

BoundsByColumn ComputeSourceBounds(const PlanPtr& plan, const ColumnSet& columns, PlanAnalyzer& analyzer) {
  BoundsByColumn result;
  for (const ColumnId column : columns) result[column] = analyzer.GetColumnBounds(plan).at(column);
  if (columns.empty()) return result;
  for (const PlanPtr& input : plan->inputs) {
    Substitution definitions = MapOutputsToInput(plan, input);
    std::erase_if(definitions, [&](const auto& definition) { return !columns.contains(definition.first); });
    ColumnSet input_columns;
    for (const auto& [column, definition] : definitions) input_columns.merge(GetColumns(definition));
    const BoundsByColumn input_bounds = ComputeSourceBounds(input, input_columns, analyzer);
    for (const auto& [column, definition] : definitions) {
      result[column] =
          UniteBounds(result[column], ComputeExpressionBounds(definition, input_bounds,
                                                              /*is_cleartext=*/true, analyzer.GetDatabase()));
    }
  }
  return result;
}

}  // namespace tercet
