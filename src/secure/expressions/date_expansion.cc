#include "secure/expressions/date_expansion.h"

#include <algorithm>
#include <regex>

#include "common/error.h"
#include "plan/expression_traits.h"
#include "secure/expressions/date_parts.h"
#include "secure/expressions/integer_formula.h"

namespace tercet {
namespace {

using Formula = IntegerFormula;

const SqlType kDateType = ParseType("DATE");
const SqlType kTimestampType = ParseType("TIMESTAMP");

ExpressionPtr AddDays(const ExpressionPtr& moment, const Formula& day_count) {
  return MakeFunction(Function::kAdd,
                      {MakeCast(moment, kDateType), MakeCast(day_count.expression, ParseType("INTEGER"))},
                      kDateType);
}

Formula GetMicroseconds(const ExpressionPtr& moment) {
  return ExtractField(Function::kEpochUs, MakeCast(moment, kTimestampType));
}

Formula GetTimeOfDay(const ExpressionPtr& moment) {
  return GetMicroseconds(moment) - GetMicroseconds(MakeCast(moment, kDateType));
}

// NULL for an infinite `moment`, as the fields are.
ExpressionPtr AddMicroseconds(const ExpressionPtr& moment, const Formula& offset) {
  return MakeFunction(Function::kMakeTimestamp, {(GetMicroseconds(moment) + offset).expression},
                      kTimestampType);
}

// `result`, or `moment` if that is infinite.
ExpressionPtr KeepInfinity(const ExpressionPtr& moment, const ExpressionPtr& result) {
  return MakeCase({MakePredicate(Function::kIsNull, {GetMicroseconds(moment).expression}),
                   MakeCast(moment, result->type), result});
}

// The first day of the month that is `months` months after January of the year 0.
ExpressionPtr GetFirstOfMonth(const Formula& months) {
  // Years start in March, and are shifted by whole 400-year cycles to be positive.
  constexpr int64_t kCycleCount = 15'000;
  const Formula shifted = months + (kCycleCount * 400 * 12 - 2);
  const Formula year = shifted / 12;
  const Formula days = year * 365 + year / 4 - year / 100 + year / 400 + (shifted % 12 * 153 + 2) / 5;
  return AddDays(MakeConstant(BigInt(0), kDateType), days - (kCycleCount * 146'097 + 719'468));
}

Formula CountMonths(const ExpressionPtr& moment) {
  return ExtractField(Function::kYear, moment) * 12 + ExtractField(Function::kMonth, moment) - 1;
}

ExpressionPtr GetLastOfMonth(const Formula& months) { return AddDays(GetFirstOfMonth(months + 1), -1); }

// The day of `moment`, or the last day of the month `months` if that is earlier.
Formula ClampDay(const ExpressionPtr& moment, const Formula& months) {
  return ApplyOperator(Function::kLeast, ExtractField(Function::kDay, moment),
                       ExtractField(Function::kDay, GetLastOfMonth(months)));
}

ExpressionPtr AddVariableMonths(const ExpressionPtr& moment, const Formula& month_count) {
  const Formula months = CountMonths(moment) + month_count;
  return AddMicroseconds(AddDays(GetFirstOfMonth(months), ClampDay(moment, months) - 1),
                         GetTimeOfDay(moment));
}

// The complete months from `start` to `end`. With `clamps_day`, a month also ends on a last day that is
// earlier.
Formula CountCompleteMonths(const ExpressionPtr& start, const ExpressionPtr& end, bool clamps_day) {
  const auto count_forward = [&](const ExpressionPtr& first, const ExpressionPtr& last) {
    const Formula first_day =
        clamps_day ? ClampDay(first, CountMonths(last)) : ExtractField(Function::kDay, first);
    const Formula excess = (ExtractField(Function::kDay, last) - first_day) * kMicrosecondsPerDay +
                           GetTimeOfDay(last) - GetTimeOfDay(first);
    return CountMonths(last) - CountMonths(first) - CompareFormulas(Function::kLess, excess, 0);
  };
  return MakeCase({MakePredicate(Function::kLessEqual, {start, end}), count_forward(start, end).expression,
                   (0 - count_forward(end, start)).expression});
}

std::optional<int64_t> FindMonthCount(const std::string& unit) {
  static const std::map<std::string, int64_t> kMonthCounts = {
      {"month", 1}, {"quarter", 3}, {"year", 12}, {"decade", 120}};
  return kMonthCounts.contains(unit) ? std::optional(kMonthCounts.at(unit)) : std::nullopt;
}

ExpressionPtr MakeDate(const Formula& year, const Formula& month, const Formula& day) {
  const ExpressionPtr date = AddDays(GetFirstOfMonth(year * 12 + month - 1), day - 1);
  const ExpressionPtr is_invalid = MakePredicate(
      Function::kOr, {CompareFormulas(Function::kNotEqual, ExtractField(Function::kMonth, date), month),
                      CompareFormulas(Function::kNotEqual, ExtractField(Function::kDay, date), day)});
  return MakeErrorGuard(is_invalid, date);
}

ExpressionPtr ExpandField(const std::string& field, const ExpressionPtr& moment) {
  // An ISO week belongs to the year of its Thursday.
  const ExpressionPtr thursday = AddDays(moment, 4 - ExtractField(Function::kIsoDayOfWeek, moment));
  const Formula week = (ExtractField(Function::kDayOfYear, thursday) + 6) / 7;
  const Formula iso_year = ExtractField(Function::kYear, thursday);
  if (field == "week") return week.expression;
  if (field == "isoyear") return iso_year.expression;
  if (field == "yearweek")
    return (iso_year * 100 + MakeCase({CompareFormulas(Function::kGreater, iso_year, 0), week.expression,
                                       (0 - week).expression}))
        .expression;
  if (field == "decade") return (ExtractField(Function::kYear, moment) / 10).expression;
  if (field == "last_day") return GetLastOfMonth(CountMonths(moment));
  if (field == "epoch_m") return (GetMicroseconds(moment) / 1000).expression;
  if (field != "epoch") return nullptr;
  return MakeFunction(
      Function::kDivide,
      {MakeCast(GetMicroseconds(moment).expression, kDoubleType), MakeConstant(1e6, kDoubleType)},
      kDoubleType);
}

// The normalized name of the part that `call` extracts from its last argument, or that its first argument
// names.
std::string GetPartName(const ExpressionPtr& call) {
  if (call->arguments.size() == 1) return NormalizePart(GetFunctionName(call->function));
  const auto* name = std::get_if<std::string>(&call->arguments.front()->value);
  return name != nullptr ? NormalizePart(*name) : "";
}

bool IsTimestampDifference(const ExpressionPtr& interval) {
  return IsCallOf(interval, {Function::kSubtract}) && interval->arguments.front()->type == kTimestampType &&
         interval->type.name == "INTERVAL";
}

// `text` is as for ParseInterval.
bool HasPartsOfBothSigns(const std::string& text) {
  static const std::regex kPositivePart("(^| )[0-9]");
  return text.find('-') != std::string::npos && std::regex_search(text, kPositivePart);
}

// The length of `interval` in microseconds, with 30 days per month. DuckDB compares the normalized months,
// days and microseconds in turn, which gives the order of the lengths only if an interval's parts have one
// sign.
std::optional<Formula> FindLength(const ExpressionPtr& interval) {
  if (IsCallOf(interval, {Function::kNormalizedInterval})) return FindLength(interval->arguments.front());
  if (const auto* text = std::get_if<std::string>(&interval->value)) {
    if (HasPartsOfBothSigns(*text)) {
      throw UserError("the INTERVAL '" + *text +
                      "' has parts of both signs, so it cannot be compared on secret shares; write it in one "
                      "unit, such as INTERVAL 20 HOUR");
    }
    const Interval parsed = ParseInterval(*text);
    const BigInt length = parsed.months * 30 * kMicrosecondsPerDay + parsed.microseconds;
    return length.fits_slong_p() ? std::optional<Formula>(length.get_si()) : std::nullopt;
  }
  if (!IsTimestampDifference(interval)) return std::nullopt;
  const std::vector<ExpressionPtr>& operands = interval->arguments;
  const Formula length = GetMicroseconds(operands[0]) - GetMicroseconds(operands[1]);
  const ExpressionPtr is_infinite = MakeConjunction({MakePredicate(Function::kIsNull, {length.expression}),
                                                     MakePredicate(Function::kIsNotNull, {operands[0]}),
                                                     MakePredicate(Function::kIsNotNull, {operands[1]})});
  return MakeErrorGuard(is_infinite, length.expression);
}

// The difference of two timestamps has days and microseconds, but no months.
ExpressionPtr ExpandPartOfDifference(const std::string& part, const Formula& length) {
  const Formula days = length / kMicrosecondsPerDay;
  const Formula rest = length % kMicrosecondsPerDay;
  if (part == "day") return days.expression;
  if (part == "hour" || part == "minute" || part == "second")
    return (rest / *FindUnitLength(part) % 60).expression;
  if (part != "epoch") return nullptr;
  const ExpressionPtr seconds =
      MakeFunction(Function::kDivide,
                   {MakeCast(rest.expression, kDoubleType), MakeConstant(1e6, kDoubleType)}, kDoubleType);
  return MakeFunction(Function::kAdd, {MakeCast((days * 86'400).expression, kDoubleType), seconds},
                      kDoubleType);
}

ExpressionPtr ExpandIntervalAddition(const ExpressionPtr& moment, int sign, const ExpressionPtr& interval) {
  if (!IsCallWith(interval, FunctionProperty::kMakesInterval) ||
      !IsExactType(interval->arguments.front()->type))
    return nullptr;
  const std::string unit = NormalizePart(GetFunctionName(interval->function).substr(3));
  const Formula count = Formula(interval->arguments.front()) * sign;
  ExpressionPtr sum;
  if (const auto month_count = FindMonthCount(unit)) sum = AddVariableMonths(moment, count * *month_count);
  if (const auto length = FindUnitLength(unit)) sum = AddMicroseconds(moment, count * *length);
  return sum ? MakeCase({MakePredicate(Function::kIsNull, {count.expression}), MakeConstant({}, sum->type),
                         KeepInfinity(moment, sum)})
             : nullptr;
}

}  // namespace

ExpressionPtr ExpandDateFunction(const ExpressionPtr& call) {
  const std::vector<ExpressionPtr>& arguments = call->arguments;
  if (IsCallOf(call, {Function::kMakeDate}) && arguments.size() == 3)
    return MakeDate(arguments[0], arguments[1], arguments[2]);
  if (call->kind != ExpressionKind::kFunction || arguments.empty() || !IsTemporal(arguments.back()->type))
    return nullptr;
  const std::string part = GetPartName(call);
  if (arguments.size() == 1 || IsCallOf(call, {Function::kDatePart})) {
    const ExpressionPtr field = ExpandField(part, arguments.back());
    return field ? MakeCast(field, call->type) : nullptr;
  }
  if (IsCallOf(call, {Function::kDateDiff}) && part == "week") {
    const auto count_days = [&](size_t index) {
      return GetMicroseconds(MakeCast(arguments[index], kDateType)) / kMicrosecondsPerDay;
    };
    return ((count_days(2) - count_days(1)) / 7).expression;
  }
  if (!IsCallOf(call, {Function::kDateSub})) return nullptr;
  if (const auto month_count = FindMonthCount(part))
    return (CountCompleteMonths(arguments[1], arguments[2], /*clamps_day=*/true) / *month_count).expression;
  const auto length = FindUnitLength(part);
  return length ? ((GetMicroseconds(arguments[2]) - GetMicroseconds(arguments[1])) / *length).expression
                : nullptr;
}

ExpressionPtr ExpandIntervalFunction(const ExpressionPtr& call) {
  if (call->arguments.empty() || GetColumns(call).empty()) return nullptr;
  const ExpressionPtr& first = call->arguments.front();
  const ExpressionPtr& interval = call->arguments.back();
  if (interval->type.name != "INTERVAL" || call->type.kind == TypeKind::kOther) return nullptr;
  if (IsCallOf(call, {Function::kAdd, Function::kSubtract}))
    return IsTemporal(first->type)
               ? ExpandIntervalAddition(first, call->function == Function::kAdd ? 1 : -1, interval)
               : nullptr;
  if (IsCallOf(interval, {Function::kAge})) {
    const std::string part = GetPartName(call);
    const Formula months =
        CountCompleteMonths(interval->arguments.at(1), interval->arguments[0], /*clamps_day=*/false);
    return part == "year" ? (months / 12).expression : part == "month" ? (months % 12).expression : nullptr;
  }
  const std::optional<Formula> length = FindLength(interval);
  if (!length) return nullptr;
  if (IsCallOf(call, {Function::kIsNull, Function::kIsNotNull}))
    return ReplaceArguments(call, {length->expression});
  if (IsComparison(call)) {
    const std::optional<Formula> other = FindLength(first);
    return other ? ReplaceArguments(call, {other->expression, length->expression}) : nullptr;
  }
  const ExpressionPtr part =
      IsTimestampDifference(interval) ? ExpandPartOfDifference(GetPartName(call), *length) : nullptr;
  return part ? MakeCast(part, call->type) : nullptr;
}

}  // namespace tercet
