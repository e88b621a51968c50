#include "server/postgres/result_encoding.h"

#include <fmt/format.h>

#include <bit>
#include <chrono>
#include <cmath>
#include <limits>

#include "server/postgres/error.h"
#include "server/postgres/messages.h"

namespace tercet::postgres {
namespace {

// The quotient, rounded down, and the non-negative remainder.
std::pair<int64_t, int64_t> DivideWithFloor(int64_t dividend, int64_t divisor) {
  const auto [quotient, remainder] = std::div(dividend, divisor);
  return remainder < 0 ? std::pair(quotient - 1, remainder + divisor) : std::pair(quotient, remainder);
}

std::string FormatDateWithTime(int64_t days, std::string_view time) {
  // std::chrono has 16-bit years, but the calendar repeats every 400.
  constexpr int64_t kDaysPerCycle = 146'097;
  const auto [cycle, day_of_cycle] = DivideWithFloor(days, kDaysPerCycle);
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day_of_cycle))};
  const int64_t year = static_cast<int>(date.year()) + 400 * cycle;
  return fmt::format("{:04}-{:02}-{:02}{}{}", year > 0 ? year : 1 - year, static_cast<unsigned>(date.month()),
                     static_cast<unsigned>(date.day()), time, year > 0 ? "" : " BC");
}

template <typename Integer>
bool IsInfinite(int64_t value) {
  return std::abs(value) == std::numeric_limits<Integer>::max();
}

std::string FormatInfinity(int64_t value) { return value < 0 ? "-infinity" : "infinity"; }

std::string FormatDouble(double value) {
  if (std::isnan(value)) return "NaN";
  if (std::isinf(value)) return value < 0 ? "-Infinity" : "Infinity";
  return fmt::format("{}", value);
}

std::string FormatExactValue(const BigInt& value, const ResultColumn& column) {
  const int64_t integer = value.get_si();
  switch (column.postgres_type.oid) {
    case TypeOid::kBool:
      return integer == 0 ? "f" : "t";
    case TypeOid::kDate:
      return IsInfinite<int32_t>(integer) ? FormatInfinity(integer) : FormatDate(integer);
    case TypeOid::kTimestamp:
      return IsInfinite<int64_t>(integer) ? FormatInfinity(integer) : FormatTimestamp(integer);
    case TypeOid::kNumeric:
      return FormatScaledInteger(value, column.type.scale);
    default:
      return std::to_string(integer);
  }
}

template <typename Integer>
void AppendTemporalValue(std::string& bytes, int64_t value, int64_t epoch_offset) {
  using Limits = std::numeric_limits<Integer>;
  if (IsInfinite<Integer>(value)) return AppendInteger(bytes, value < 0 ? Limits::min() : Limits::max());
  if (value <= Limits::min() + epoch_offset)
    throw PostgresError(sqlstate::kDataException, "a date is too early for the binary format; request text");
  AppendInteger(bytes, static_cast<Integer>(value - epoch_offset));
}

void AppendNumeric(std::string& bytes, const BigInt& value, int scale) {
  constexpr unsigned kBase = 10'000;
  const size_t fraction_digit_count = (scale + kNumericDigitWidth - 1) / kNumericDigitWidth;
  BigInt rest = abs(value);
  for (size_t width = scale; width < fraction_digit_count * kNumericDigitWidth; ++width) rest *= 10;
  std::vector<uint16_t> digits;  // least significant first
  while (rest != 0) digits.push_back(mpz_tdiv_q_ui(rest.get_mpz_t(), rest.get_mpz_t(), kBase));
  AppendInteger(bytes, static_cast<uint16_t>(digits.size()));
  AppendInteger(bytes, static_cast<int16_t>(digits.empty() ? 0 : digits.size() - fraction_digit_count - 1));
  AppendInteger(bytes, value < 0 ? kNumericNegative : kNumericPositive);
  AppendInteger(bytes, static_cast<uint16_t>(scale));
  for (size_t index = digits.size(); index-- > 0;) AppendInteger(bytes, digits[index]);
}

void AppendBinaryExactValue(std::string& bytes, const BigInt& value, const ResultColumn& column) {
  const int64_t integer = value.get_si();
  switch (column.postgres_type.oid) {
    case TypeOid::kBool:
      return AppendInteger(bytes, static_cast<int8_t>(integer));
    case TypeOid::kInt2:
      return AppendInteger(bytes, static_cast<int16_t>(integer));
    case TypeOid::kInt4:
      return AppendInteger(bytes, static_cast<int32_t>(integer));
    case TypeOid::kInt8:
      return AppendInteger(bytes, integer);
    case TypeOid::kDate:
      return AppendTemporalValue<int32_t>(bytes, integer, kEpochOffsetDays);
    case TypeOid::kTimestamp:
      return AppendTemporalValue<int64_t>(bytes, integer, kEpochOffsetDays * kMicrosecondsPerDay);
    default:
      return AppendNumeric(bytes, value, column.type.scale);
  }
}

void AppendValue(std::string& bytes, const SqlValue& value, const ResultColumn& column) {
  if (const auto* text = std::get_if<std::string>(&value)) {
    bytes += *text;
  } else if (const auto* real = std::get_if<double>(&value)) {
    if (column.is_binary) return AppendInteger(bytes, std::bit_cast<uint64_t>(*real));
    bytes += FormatDouble(*real);
  } else {
    if (column.is_binary) return AppendBinaryExactValue(bytes, std::get<BigInt>(value), column);
    bytes += FormatExactValue(std::get<BigInt>(value), column);
  }
}

}  // namespace

std::string FormatDate(int64_t days) { return FormatDateWithTime(days, ""); }

std::string FormatTimestamp(int64_t microseconds) {
  const auto [days, time_of_day] = DivideWithFloor(microseconds, kMicrosecondsPerDay);
  const std::chrono::hh_mm_ss time{std::chrono::microseconds(time_of_day)};
  std::string text = fmt::format(" {:02}:{:02}:{:02}.{:06}", time.hours().count(), time.minutes().count(),
                                 time.seconds().count(), time.subseconds().count());
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return FormatDateWithTime(days, text);
}

std::string EncodeRowDescription(const std::vector<ResultColumn>& columns) {
  std::string body;
  AppendInteger(body, static_cast<uint16_t>(columns.size()));
  for (const ResultColumn& column : columns) {
    AppendString(body, column.name);
    AppendInteger<uint32_t>(body, 0);  // no source table
    AppendInteger<uint16_t>(body, 0);  // no source column
    AppendInteger(body, static_cast<uint32_t>(column.postgres_type.oid));
    AppendInteger(body, column.postgres_type.byte_count);
    AppendInteger(body, GetTypeModifier(column.type));
    AppendInteger<uint16_t>(body, column.is_binary ? 1 : 0);
  }
  return body;
}

std::string EncodeDataRow(const std::vector<ResultColumn>& columns, const SqlRow& row) {
  constexpr int32_t kNullLength = -1;
  std::string body;
  std::string field;
  AppendInteger(body, static_cast<uint16_t>(columns.size()));
  for (size_t index = 0; index < columns.size(); ++index) {
    field.clear();
    if (!IsNull(row[index])) AppendValue(field, row[index], columns[index]);
    AppendInteger(body, IsNull(row[index]) ? kNullLength : static_cast<int32_t>(field.size()));
    body += field;
  }
  return body;
}

}  // namespace tercet::postgres
