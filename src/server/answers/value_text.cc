#include "server/answers/value_text.h"

#include <fmt/format.h>

#include <chrono>
#include <limits>

namespace tercet {
namespace {

// The quotient, rounded down, and the non-negative remainder.
std::pair<int64_t, int64_t> DivideWithFloor(int64_t dividend, int64_t divisor) {
  const auto [quotient, remainder] = std::div(dividend, divisor);
  return remainder < 0 ? std::pair(quotient - 1, remainder + divisor) : std::pair(quotient, remainder);
}

std::string FormatDate(int64_t days) {
  // std::chrono has 16-bit years, but the calendar repeats every 400.
  constexpr int64_t kDaysPerCycle = 146'097;
  const auto [cycle, day_of_cycle] = DivideWithFloor(days, kDaysPerCycle);
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day_of_cycle))};
  const int64_t year = static_cast<int>(date.year()) + 400 * cycle;
  return fmt::format("{:04}-{:02}-{:02}{}", year > 0 ? year : 1 - year, static_cast<unsigned>(date.month()),
                     static_cast<unsigned>(date.day()), year > 0 ? "" : " (BC)");
}

std::string FormatTimestamp(int64_t microseconds) {
  const auto [days, time_of_day] = DivideWithFloor(microseconds, kMicrosecondsPerDay);
  const std::chrono::hh_mm_ss time{std::chrono::microseconds(time_of_day)};
  std::string text = fmt::format("{} {:02}:{:02}:{:02}.{:06}", FormatDate(days), time.hours().count(),
                                 time.minutes().count(), time.seconds().count(), time.subseconds().count());
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

template <typename Integer>
std::string FormatTemporalValue(int64_t value, std::string (*format_finite_value)(int64_t)) {
  constexpr Integer kInfinity = std::numeric_limits<Integer>::max();
  if (value == kInfinity || value == -kInfinity) return value < 0 ? "-infinity" : "infinity";
  return format_finite_value(value);
}

std::string FormatDouble(double value) {
  std::string text = fmt::format("{}", value);
  return text.find_first_not_of("-0123456789") == std::string::npos ? text + ".0" : text;
}

std::string FormatDecimal(const BigInt& value, const SqlType& type) {
  std::string text = FormatScaledInteger(value, type.scale);
  if (type.precision == type.scale) text.erase(text.find('0'), 1);  // the type has no digit before the point
  return text;
}

}  // namespace

std::string FormatValue(const SqlValue& value, const SqlType& type) {
  if (const auto* text = std::get_if<std::string>(&value)) return *text;
  if (const auto* real = std::get_if<double>(&value)) return FormatDouble(*real);
  const auto& exact = std::get<BigInt>(value);
  switch (type.kind) {
    case TypeKind::kBoolean:
      return exact == 0 ? "false" : "true";
    case TypeKind::kDate:
      return FormatTemporalValue<int32_t>(exact.get_si(), FormatDate);
    case TypeKind::kTimestamp:
      return FormatTemporalValue<int64_t>(exact.get_si(), FormatTimestamp);
    case TypeKind::kDecimal:
      return FormatDecimal(exact, type);
    default:
      return FormatScaledInteger(exact, 0);
  }
}

}  // namespace tercet
