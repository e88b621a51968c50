#include "plan/analysis/overflow.h"

#include <algorithm>

#include "plan/analysis/expression_bounds.h"
#include "plan/analysis/function_ranges.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

bool IsCheckedOperation(const ExpressionPtr& call) {
  // A constant number of days overflows only a date that lies about five million years away.
  if (call->type.kind == TypeKind::kDate) {
    return IsCallOf(call, {"+", "-"}) &&
           std::ranges::none_of(call->arguments, [](const auto& argument) { return IsConstant(argument); });
  }
  return (call->type.kind == TypeKind::kInteger || call->type.kind == TypeKind::kDecimal) &&
         (IsLosslessCast(call) ||
          IsCallOf(call, {"+", "-", "*", "//", "abs", "round", "exact_add", "exact_multiply"}));
}

}  // namespace

bool CanOverflow(const ExpressionPtr& expression, const BoundsByColumn& columns, PublicDatabase& database) {
  if (IsCallOf(expression, {"try"})) return false;
  const auto can_overflow = [&](const ExpressionPtr& argument) {
    return CanOverflow(argument, columns, database);
  };
  if (std::ranges::any_of(expression->arguments, can_overflow)) return true;
  if (!IsCheckedOperation(expression)) return false;
  const Range limits = GetTypeRange(expression->type);

  std::vector<ValueBounds> arguments;
  arguments.reserve(expression->arguments.size());
  for (const ExpressionPtr& argument : expression->arguments)
    arguments.push_back(ComputeExpressionBounds(argument, columns, /*is_cleartext=*/true, database));
  const std::optional<Range> range = ComputeResultRange(expression, arguments);
  return !range || !limits.Contains(*range);
}

}  // namespace tercet
