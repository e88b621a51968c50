#include "compiler/import/column_constants.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

constexpr size_t kMaxConstantCount = 64;

// Each of `calls` with each of `values` as its argument `index`.
std::vector<ExpressionPtr> VaryArgument(const std::vector<ExpressionPtr>& calls, size_t index,
                                        const std::vector<ExpressionPtr>& values) {
  std::vector<ExpressionPtr> results;
  for (const ExpressionPtr& call : calls) {
    std::vector<ExpressionPtr> arguments = call->arguments;
    for (const ExpressionPtr& value : values) {
      arguments[index] = value;
      results.push_back(ReplaceArguments(call, arguments));
    }
  }
  return results;
}

ColumnConstants ListDomainConstants(const PlanPtr& plan, const Scan& scan, const TableDefinition& table) {
  ColumnConstants result;
  for (size_t index = 0; index < scan.column_indexes.size(); ++index) {
    const ColumnDefinition& column = table.columns[scan.column_indexes[index]];
    if (!column.domain_values || column.domain_values->size() >= kMaxConstantCount) continue;
    std::vector<ExpressionPtr>& values = result[plan->columns[index].id];
    for (const SqlValue& value : *column.domain_values) values.push_back(MakeConstant(value, column.type));
    if (column.is_nullable) values.push_back(MakeConstant({}, column.type));
  }
  return result;
}

}  // namespace

std::vector<ExpressionPtr> ListConstants(const ExpressionPtr& expression, const ColumnConstants& constants) {
  if (IsColumn(expression))
    return constants.contains(expression->column) ? constants.at(expression->column)
                                                  : std::vector<ExpressionPtr>();
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  const bool is_case = expression->kind == ExpressionKind::kCase;
  std::vector<ExpressionPtr> results;
  if (!is_case) results.push_back(expression);
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (is_case && index % 2 == 0 && index + 1 < arguments.size()) continue;
    const std::vector<ExpressionPtr> values = ListConstants(arguments[index], constants);
    if (is_case) {
      for (const ExpressionPtr& value : values) FindOrAppend(results, value);
    } else {
      results = VaryArgument(results, index, values);
    }
    if (values.empty() || results.size() > kMaxConstantCount) return {};
  }
  return std::ranges::all_of(results, CanRelocate) ? results : std::vector<ExpressionPtr>();
}

ColumnConstants PropagateConstants(const PlanPtr& plan, size_t input_index,
                                   const ColumnConstants& constants) {
  ColumnConstants result;
  if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr) {
    for (const auto& [column, definition] : GetDefinitions(plan))
      result[column] = ListConstants(definition, constants);
    return result;
  }
  const auto* join = plan->GetIf<Join>();
  const std::vector<PlanColumn>& columns = plan->inputs[input_index]->columns;
  for (size_t index = 0; index < columns.size(); ++index) {
    std::vector<ExpressionPtr> values = ListConstants(MakeColumn(columns[index]), constants);
    if (!values.empty() && join != nullptr && IsNullSupplying(join->type, input_index))
      FindOrAppend(values, MakeConstant({}, columns[index].type));
    result[(plan->GetIf<Union>() != nullptr ? plan->columns : columns)[index].id] = std::move(values);
  }
  return result;
}

ColumnConstants DeriveConstants(const PlanPtr& plan, const Federation& federation) {
  if (const auto* scan = plan->GetIf<Scan>())
    return ListDomainConstants(plan, *scan, federation.tables.at(scan->table));
  ColumnConstants result;
  for (size_t index = 0; index < plan->inputs.size(); ++index) {
    for (const auto& [column, values] :
         PropagateConstants(plan, index, DeriveConstants(plan->inputs[index], federation))) {
      std::vector<ExpressionPtr>& merged = result.try_emplace(column, values).first->second;
      if (values.empty()) merged.clear();
      if (merged.empty()) continue;
      for (const ExpressionPtr& value : values) FindOrAppend(merged, value);
    }
  }
  return result;
}

}  // namespace tercet
