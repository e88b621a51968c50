#include "plan/analysis/overflow.h"

#include <algorithm>
#include <functional>
#include <regex>

#include "plan/analysis/expression_bounds.h"
#include "plan/analysis/function_ranges.h"
#include "plan/analysis/source_bounds.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// About 100,000 years. A TIMESTAMP holds almost three times as many.
constexpr int64_t kMaxSafeDays = 36'500'000;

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

// True if `call` needs the first day of a year, which the earliest year of DATE lacks.
bool CountsWeeks(const ExpressionPtr& call) {
  static const std::regex kWeekField("^(w|weeks?|weekofyear|isoyear|yearweek)$");
  static const std::regex kWeekFormat("%[GV]");
  if (IsCallOf(call, {Function::kStrftime})) {
    return std::ranges::any_of(call->arguments, [](const ExpressionPtr& argument) {
      const auto* format = std::get_if<std::string>(&argument->value);
      return format != nullptr && std::regex_search(*format, kWeekFormat);
    });
  }
  return IsCallOf(call, {Function::kWeek, Function::kIsoYear, Function::kYearWeek, Function::kDatePart}) &&
         std::regex_search(GetFieldName(call), kWeekField);
}

bool IsTimeArithmetic(const ExpressionPtr& call) {
  if (call->kind == ExpressionKind::kCast)
    return call->function != Function::kTry && call->type.kind == TypeKind::kTimestamp &&
           call->arguments[0]->type.kind == TypeKind::kDate;
  // These convert their arguments to microseconds.
  if (IsCallOf(call, {Function::kEpochUs, Function::kDateSub})) return true;
  if (IsCallOf(call, {Function::kDateDiff})) {
    static const std::regex kCheckedUnit("^(micro|milli|us|ms|isoyear)");
    return std::regex_search(GetUnitName(call), kCheckedUnit);
  }
  const auto is_date = [](const ExpressionPtr& argument) { return argument->type.kind == TypeKind::kDate; };
  if (std::ranges::any_of(call->arguments, is_date) && CountsWeeks(call)) return true;
  return (is_date(call) || call->type.kind == TypeKind::kTimestamp || call->type.name == "INTERVAL") &&
         IsCallOf(call, {Function::kAdd, Function::kSubtract, Function::kMultiply, Function::kDivide,
                         Function::kDateTrunc, Function::kLastDay});
}

bool IsCheckedOperation(const ExpressionPtr& call) {
  return IsIntegerOrDecimal(call->type) &&
         (IsLosslessCast(call) ||
          IsCallOf(call, {Function::kAdd, Function::kSubtract, Function::kMultiply, Function::kIntegerDivide,
                          Function::kAbs, Function::kRound, Function::kExactAdd, Function::kExactMultiply}));
}

using BoundsGetter = std::function<ValueBounds(const ExpressionPtr&)>;

// Considers only the outermost operation of `call`.
bool CanOperationOverflow(const ExpressionPtr& call, const BoundsGetter& get_bounds) {
  const bool is_slice = IsCallOf(call, {Function::kLeft, Function::kRight, Function::kSubstring});
  const bool is_remainder = call->type.kind == TypeKind::kInteger && IsCallOf(call, {Function::kModulo});
  const bool is_time_arithmetic = IsTimeArithmetic(call);
  if (!is_slice && !is_remainder && !is_time_arithmetic && !IsCheckedOperation(call)) return false;
  std::vector<ValueBounds> arguments;
  std::ranges::transform(call->arguments, std::back_inserter(arguments), get_bounds);
  if (is_time_arithmetic)
    return IsCallOf(call, {Function::kMultiply, Function::kDivide}) ||
           !std::ranges::equal(call->arguments, arguments, IsSafeTimeArgument);
  if (is_slice) {
    return std::ranges::any_of(
        arguments, [](const ValueBounds& argument) { return argument.range.GetMagnitude() > UINT32_MAX; });
  }
  const Range limits = GetTypeRange(call->type);
  if (is_remainder)
    return arguments[0].range.minimum <= limits.minimum && arguments[1].range.Contains({-1, -1});
  const std::optional<Range> range = ComputeResultRange(call, arguments);
  return !range || !limits.Contains(*range);
}

bool CanOverflow(const ExpressionPtr& expression, const BoundsGetter& get_bounds) {
  const auto can_overflow = [&](const ExpressionPtr& argument) { return CanOverflow(argument, get_bounds); };
  return !IsCallOf(expression, {Function::kTry}) &&
         (std::ranges::any_of(expression->arguments, can_overflow) ||
          CanOperationOverflow(expression, get_bounds));
}

BoundsGetter MakeBoundsGetter(const BoundsByColumn& columns, PublicDatabase& database) {
  return [&columns, &database](const ExpressionPtr& expression) {
    return ComputeExpressionBounds(expression, columns, /*is_cleartext=*/true, database);
  };
}

ValueBounds GetBoundsForAnyRow(const ExpressionPtr& expression) {
  return IsConstant(expression) ? GetBoundsOfValues({expression->value}, expression->type)
                                : GetTypeBounds(expression->type);
}

}  // namespace

bool CanRaiseError(const ExpressionPtr& expression) {
  return CanFail(expression) || CanOverflow(expression, GetBoundsForAnyRow);
}

bool CanRaiseError(const ExpressionPtr& expression, const BoundsByColumn& columns, PublicDatabase& database) {
  return CanFail(expression) || CanOverflow(expression, MakeBoundsGetter(columns, database));
}

bool CanRaiseError(const ExpressionPtr& expression, const PlanPtr& input, PlanAnalyzer& analyzer) {
  if (CanFail(expression)) return true;
  return CanOverflow(expression, GetBoundsForAnyRow) &&
         CanRaiseError(expression, ComputeSourceBounds(input, GetColumns(expression), analyzer),
                       analyzer.GetDatabase());
}

ExpressionPtr SuppressErrors(const ExpressionPtr& expression) {
  return CanRaiseError(expression) ? MakeFunction(Function::kTry, {expression}, expression->type)
                                   : expression;
}

ExpressionPtr TestForError(const ExpressionPtr& expression) {
  // A hash is never NULL, not even that of NULL.
  const ExpressionPtr hash = MakeFunction(Function::kHash, {expression}, ParseType("UBIGINT"));
  return MakePredicate(Function::kIsNull, {MakeFunction(Function::kTry, {hash}, hash->type)});
}

ExpressionPtr SelectFailingRows(const ExpressionPtr& conjunct) {
  if (!CanRaiseError(conjunct)) return conjunct;
  const ExpressionPtr is_selected =
      MakePredicate(Function::kIsNotDistinctFrom, {conjunct, MakeBoolean(true)});
  return MakePredicate(Function::kCoalesce, {SuppressErrors(is_selected), MakeBoolean(true)});
}

bool HasWideArithmetic(const ExpressionPtr& expression, const PlanPtr& input, PlanAnalyzer& analyzer) {
  const auto is_wide = [&](const ExpressionPtr& argument) {
    return HasWideArithmetic(argument, input, analyzer);
  };
  if (std::ranges::any_of(expression->arguments, is_wide)) return true;
  if (!IsCallOf(expression, {Function::kExactAdd, Function::kExactMultiply})) return false;
  const BoundsByColumn columns = ComputeSourceBounds(input, GetColumns(expression), analyzer);
  return CanOperationOverflow(expression, MakeBoundsGetter(columns, analyzer.GetDatabase()));
}

}  // namespace tercet
