#include "secure/expression_support.h"

#include "common/error.h"
#include "secure/value_operations.h"

namespace tercet {
namespace {

// Adds an input of `builder` to `columns` for each column of `expression`.
void AddColumnInputs(ProgramBuilder& builder, const ExpressionPtr& expression,
                     const std::map<ColumnId, ValueBounds>& column_bounds,
                     std::map<ColumnId, SecretValue>& columns) {
  for (const ExpressionPtr& argument : expression->arguments)
    AddColumnInputs(builder, argument, column_bounds, columns);
  if (expression->kind != ExpressionKind::kColumn || columns.contains(expression->column)) return;
  const size_t input_id = 2 * columns.size();
  SecretValue& value = columns[expression->column];
  value = {.type = expression->type, .bounds = column_bounds.at(expression->column)};
  const size_t bit_width = GetEncodedRange(value.type, value.bounds).GetBitWidth();
  value.bits = builder.AddInput(input_id, std::nullopt, ShareKind::kBoolean, {}, bit_width);
  if (value.bounds.is_nullable)
    value.not_null.terms = {builder.AddInput(input_id + 1, std::nullopt, ShareKind::kBoolean, {}, 1)};
}

}  // namespace

bool CanEvaluateOnShares(PublicDatabase& database, const ExpressionPtr& expression,
                         const std::map<ColumnId, ValueBounds>& column_bounds) {
  ProgramBuilder builder;
  std::map<ColumnId, SecretValue> columns;
  std::vector<RowError> errors;
  try {
    AddColumnInputs(builder, expression, column_bounds, columns);
    EvaluateExpression(builder, database, {}, expression, columns, {}, errors);
  } catch (const UserError&) {
    return false;
  }
  return true;
}

}  // namespace tercet
