#include "secure/expressions/date_functions.h"

#include <algorithm>
#include <map>

#include "secure/expressions/calendar.h"
#include "secure/expressions/date_parts.h"
#include "secure/expressions/exact_arithmetic.h"

namespace tercet {
namespace {

// The extremes of a temporal type are its infinities.
Range GetFiniteRange(const SqlType& type) {
  const Range range = GetTypeRange(type);
  return {range.minimum + 1, range.maximum - 1};
}

// A DATE or TIMESTAMP, split into its finite value and its infinities.
class Moment {
 public:
  Moment(const RowOperations& rows, const SecretValue& value)
      : rows_(rows),
        value_(value),
        finite_(NarrowValue(rows, value, GetFiniteRange(value.type))),
        is_finite_(TestInRange(rows, value, GetFiniteRange(value.type))) {}

  SecretValue GetDays() const {
    return DivideValue(rows_, finite_, GetUnitsPerDay(value_.type), Rounding::kFloor, kBigintType);
  }

  // `result`, computed from the finite value, or else the same infinity in the type of `result`.
  SecretValue KeepInfinities(const SecretValue& result) const {
    const Range range = GetTypeRange(result.type);
    const SecretValue infinity = rows_.Select(rows_.TestLessValues(value_, MakeInteger(0)),
                                              MakeConstantValue(range.minimum, result.type),
                                              MakeConstantValue(range.maximum, result.type));
    return rows_.Select(is_finite_, result, rows_.Restrict(infinity, result.not_null));
  }

  SecretValue CastTo(const SqlType& type) const { return ConvertDays(GetDays(), type); }

  SecretValue AddDays(const BigInt& sign, const SecretValue& day_count) const {
    return KeepInfinities(CombineLinear(rows_, {{1, finite_}, {sign, day_count}}, value_.type));
  }

  SecretValue AddInterval(const BigInt& sign, const Interval& interval, const SqlType& type) const {
    std::vector<std::pair<BigInt, SecretValue>> terms = {
        {kMicrosecondsPerDay / GetUnitsPerDay(value_.type), finite_}};
    if (interval.months != 0) {
      terms.emplace_back(kMicrosecondsPerDay, AddMonths(rows_, GetDays(), sign * interval.months));
      terms.emplace_back(-kMicrosecondsPerDay, GetDays());
    }
    return KeepInfinities(CombineLinear(rows_, terms, type, sign * interval.microseconds));
  }

  std::optional<SecretValue> ExtractPart(const std::string& part) const {
    const std::optional<SecretValue> result = ExtractFinitePart(part);
    return result ? std::optional(rows_.Restrict(*result, is_finite_)) : std::nullopt;
  }

  std::optional<SecretValue> Truncate(const std::string& part, const SqlType& type) const {
    static const std::map<std::string, std::string> kDayCounters = {
        {"year", "doy"}, {"quarter", "day of quarter"}, {"month", "day"}, {"week", "isodow"}};
    if (part == "day") {
      return CastTo(type);
    }
    if (const auto count = CountClockUnits(part)) {
      return KeepInfinities(CombineLinear(rows_, {{*FindUnitLength(part), *count}}, type));
    }
    if (!kDayCounters.contains(part)) {
      return std::nullopt;
    }
    return ConvertDays(CombineLinear(rows_, {{1, GetDays()}, {-1, *ExtractFinitePart(kDayCounters.at(part))}},
                                     kBigintType, 1),
                       type);
  }

  // The number of boundaries of `part` since a fixed origin.
  std::optional<SecretValue> CountBoundaries(const std::string& part) const {
    if (part == "month" || part == "quarter") {
      const SecretValue months =
          CombineLinear(rows_, {{12, *ExtractPart("year")}, {1, *ExtractPart("month")}}, kBigintType, -1);
      return DivideValue(rows_, months, part == "month" ? 1 : 3, Rounding::kTowardZero, kBigintType);
    }
    if (part == "day") {
      return rows_.Restrict(GetDays(), is_finite_);
    }
    if (const auto count = CountClockUnits(part)) {
      return rows_.Restrict(*count, is_finite_);
    }
    return part == "year" ? ExtractPart(part) : std::nullopt;
  }

 private:
  // The whole units since 1970, if `part` is shorter than a day.
  std::optional<SecretValue> CountClockUnits(const std::string& part) const {
    const std::optional<int64_t> length = FindUnitLength(part);
    if (!length || *length >= kMicrosecondsPerDay) {
      return std::nullopt;
    }
    const SecretValue microseconds =
        CombineLinear(rows_, {{kMicrosecondsPerDay / GetUnitsPerDay(value_.type), finite_}}, kBigintType);
    return DivideValue(rows_, microseconds, *length, Rounding::kFloor, kBigintType);
  }

  SecretValue ConvertDays(const SecretValue& days, const SqlType& type) const {
    return KeepInfinities(CombineLinear(rows_, {{GetUnitsPerDay(type), days}}, type));
  }

  // (value + offset) modulo `period`, in [0, period).
  SecretValue ReduceModulo(const SecretValue& value, int offset, int period) const {
    const BigInt period_count = DivideRounded(value.bounds.range.minimum, period, Rounding::kFloor);
    const SecretValue nonnegative =
        CombineLinear(rows_, {{1, value}}, kBigintType, offset - period_count * period);
    return DivideValues(rows_, nonnegative, MakeInteger(period), kBigintType).remainder;
  }

  std::optional<SecretValue> ExtractFinitePart(const std::string& part) const {
    static const std::map<std::string, SecretValue CalendarDate::*> kCalendarParts = {
        {"year", &CalendarDate::year},
        {"quarter", &CalendarDate::quarter},
        {"month", &CalendarDate::month},
        {"day", &CalendarDate::day},
        {"day of quarter", &CalendarDate::day_of_quarter},
        {"doy", &CalendarDate::day_of_year}};
    static const std::map<std::string, std::pair<int64_t, int>> kClockParts = {
        {"hour", {kMicrosecondsPerHour, 24}},
        {"minute", {kMicrosecondsPerMinute, 60}},
        {"second", {kMicrosecondsPerSecond, 60}}};
    if (kCalendarParts.contains(part)) {
      return SplitDate(rows_, GetDays()).*kCalendarParts.at(part);
    }
    if (part == "epoch_u") {
      return CountClockUnits("microsecond");
    }
    // 1970-01-01 is a Thursday.
    if (part == "dow") {
      return ReduceModulo(GetDays(), 4, 7);
    }
    if (part == "isodow") {
      return CombineLinear(rows_, {{1, ReduceModulo(GetDays(), 3, 7)}}, kBigintType, 1);
    }
    if (kClockParts.contains(part) && value_.type.kind == TypeKind::kTimestamp) {
      const auto [length, period] = kClockParts.at(part);
      return ReduceModulo(DivideValue(rows_, finite_, length, Rounding::kFloor, kBigintType), 0, period);
    }
    return std::nullopt;
  }

  const RowOperations& rows_;
  SecretValue value_;
  SecretValue finite_;
  Condition is_finite_;
};

const std::string* GetConstantText(const SecretValue& value) {
  return value.constant ? std::get_if<std::string>(&*value.constant) : nullptr;
}

std::optional<SecretValue> AddToMoment(const RowOperations& rows, const Expression& call,
                                       const SecretValue& moment, const SecretValue& other) {
  const BigInt sign = call.function == Function::kAdd ? 1 : -1;
  if (other.type.kind == TypeKind::kDate) {
    return CombineLinear(rows, {{1, moment}, {-1, other}}, call.type);
  }
  if (other.type.kind == TypeKind::kInteger) {
    return Moment(rows, moment).AddDays(sign, other);
  }
  if (const std::string* text = GetConstantText(other); text != nullptr && other.type.name == "INTERVAL") {
    return Moment(rows, moment).AddInterval(sign, ParseInterval(*text), call.type);
  }
  return std::nullopt;
}

// A function whose first argument names a date part.
std::optional<SecretValue> ApplyPartFunction(const RowOperations& rows, const Expression& call,
                                             const std::string& part,
                                             const std::vector<SecretValue>& arguments) {
  const Function function = call.function;
  const Moment moment(rows, arguments[1]);
  if (function == Function::kDatePart) {
    return moment.ExtractPart(part);
  }
  if (function == Function::kDateTrunc) {
    return moment.Truncate(part, call.type);
  }
  if (function == Function::kDateDiff) {
    if (const auto start = moment.CountBoundaries(part)) {
      return CombineLinear(rows, {{1, *Moment(rows, arguments[2]).CountBoundaries(part)}, {-1, *start}},
                           call.type);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<SecretValue> ApplyDateFunction(const RowOperations& rows, const Expression& call,
                                             const std::vector<SecretValue>& arguments) {
  if (call.function == Function::kMakeTimestamp && arguments.size() == 1) {
    return arguments[0];
  }
  const auto moment = std::ranges::find_if(arguments, IsTemporal, &SecretValue::type);
  if (moment == arguments.end() || !IsExactType(call.type)) {
    return std::nullopt;
  }
  if (call.kind == ExpressionKind::kCast) {
    return IsTemporal(call.type) ? std::optional(Moment(rows, *moment).CastTo(call.type)) : std::nullopt;
  }
  if (arguments.size() == 1) {
    return Moment(rows, *moment).ExtractPart(NormalizePart(GetFunctionName(call.function)));
  }
  if (call.function == Function::kAdd || call.function == Function::kSubtract) {
    return AddToMoment(rows, call, *moment, arguments[moment == arguments.begin() ? 1 : 0]);
  }
  const std::string* part = GetConstantText(arguments[0]);
  return part != nullptr && IsTemporal(arguments[1].type)
             ? ApplyPartFunction(rows, call, NormalizePart(*part), arguments)
             : std::nullopt;
}

}  // namespace tercet
