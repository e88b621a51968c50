#include "plan/analysis/overflow.h"

#include <algorithm>
#include <regex>

#include "plan/analysis/expression_bounds.h"
#include "plan/analysis/function_ranges.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// About 100,000 years. A TIMESTAMP holds almost three times as many.
constexpr int64_t kMaxSafeDays = 36'500'000;
constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;

// True if `argument` is a point in time or an offset of at most kMaxSafeDays.
bool IsSafeTimeArgument(const ExpressionPtr& argument, const ValueBounds& bounds) {
  if (argument->type.kind == TypeKind::kVarchar) return true;
  if (!IsExactType(argument->type)) {
    static const std::regex kLongYearCount("[0-9]{6} year");
    const auto* interval = std::get_if<std::string>(&argument->value);
    return interval != nullptr && !std::regex_search(*interval, kLongYearCount);
  }
  return bounds.range.GetMagnitude() <=
         kMaxSafeDays * (argument->type.kind == TypeKind::kTimestamp ? kMicrosecondsPerDay : 1);
}

bool IsTimeArithmetic(const ExpressionPtr& call) {
  if (call->kind == ExpressionKind::kCast)
    return call->function != "try" && call->type.kind == TypeKind::kTimestamp &&
           call->arguments[0]->type.kind == TypeKind::kDate;
  // These convert their arguments to microseconds.
  if (IsCallOf(call, {"epoch_us", "date_sub"})) return true;
  if (IsCallOf(call, {"date_diff", "datediff"})) {
    static const std::regex kSubsecondUnit("^(micro|milli|us|ms)");
    return std::regex_search(GetUnitName(call), kSubsecondUnit);
  }
  return (call->type.kind == TypeKind::kDate || call->type.kind == TypeKind::kTimestamp) &&
         IsCallOf(call, {"+", "-", "date_trunc", "last_day"});
}

bool IsCheckedOperation(const ExpressionPtr& call) {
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
  if (!IsCheckedOperation(expression) && !IsTimeArithmetic(expression)) return false;
  const Range limits = GetTypeRange(expression->type);

  std::vector<ValueBounds> arguments;
  arguments.reserve(expression->arguments.size());
  for (const ExpressionPtr& argument : expression->arguments)
    arguments.push_back(ComputeExpressionBounds(argument, columns, /*is_cleartext=*/true, database));
  if (IsTimeArithmetic(expression))
    return !std::ranges::equal(expression->arguments, arguments, IsSafeTimeArgument);
  const std::optional<Range> range = ComputeResultRange(expression, arguments);
  return !range || !limits.Contains(*range);
}

}  // namespace tercet
