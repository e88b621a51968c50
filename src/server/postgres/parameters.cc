#include "server/postgres/parameters.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>
#include <limits>
#include <regex>

#include "server/answers/value_text.h"
#include "server/api/request_validation.h"
#include "server/postgres/error.h"
#include "server/postgres/messages.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

using enum TypeOid;

// DuckDB would read a longer literal as a DOUBLE.
constexpr int kMaxDecimalDigits = 38;

[[noreturn]] void FailValue(std::string_view expectation) {
  throw PostgresError(sqlstate::kInvalidParameterValue, fmt::format("a parameter is not {}", expectation));
}

[[noreturn]] void FailType(TypeOid type) {
  throw PostgresError(sqlstate::kFeatureNotSupported,
                      fmt::format("a parameter has the unsupported type OID {}; pass a string and cast it",
                                  static_cast<uint32_t>(type)));
}

template <typename Number>
Number ParseNumber(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size())
    FailValue("a number in the range of its type");
  return number;
}

std::string QuoteText(std::string_view text) {
  if (text.find('\0') != std::string_view::npos || !IsValidUtf8(std::string(text)))
    FailValue("UTF-8 without NUL bytes");
  return QuoteString(text);
}

// The literal of `value` * 10^`exponent`. Parentheses keep a sign apart from the operators around it.
std::string FormatDecimal(BigInt value, int exponent) {
  if (std::abs(exponent) >= kMaxDecimalDigits) FailValue("a NUMERIC of at most 38 digits");
  if (exponent > 0) value *= GetPowerOfTen(exponent);
  if (abs(value) >= GetPowerOfTen(kMaxDecimalDigits)) FailValue("a NUMERIC of at most 38 digits");
  const std::string text = FormatScaledInteger(value, std::max(0, -exponent));
  return value < 0 ? "(" + text + ")" : text;
}

std::string FormatDouble(double value) { return fmt::format("DOUBLE '{}'", value); }

std::string ConvertTextNumeric(std::string_view text) {
  const size_t exponent_offset = text.find_first_of("eE");
  int exponent =
      exponent_offset == std::string_view::npos ? 0 : ParseNumber<int16_t>(text.substr(exponent_offset + 1));
  std::string digits(text.substr(0, exponent_offset));
  if (text.starts_with('-') || text.starts_with('+')) digits.erase(0, 1);
  if (const size_t point_offset = digits.find('.'); point_offset != std::string::npos) {
    digits.erase(point_offset, 1);
    exponent -= static_cast<int>(digits.size() - point_offset);
  }
  if (digits.empty() || digits.find_first_not_of("0123456789") != std::string::npos)
    FailValue("a finite NUMERIC");
  return FormatDecimal(BigInt(digits, 10) * (text.starts_with('-') ? -1 : 1), exponent);
}

std::string ConvertTextBoolean(std::string_view text) {
  const auto is_among = [&](std::initializer_list<std::string_view> spellings) {
    return std::ranges::any_of(
        spellings, [&](std::string_view spelling) { return SqlToken{.text = text}.Matches(spelling); });
  };
  if (is_among({"t", "true", "y", "yes", "on", "1"})) return "TRUE";
  if (!is_among({"f", "false", "n", "no", "off", "0"})) FailValue("a BOOLEAN");
  return "FALSE";
}

std::string ConvertTextValue(TypeOid type, std::string_view text) {
  switch (type) {
    case kBool:
      return ConvertTextBoolean(text);
    case kInt2:
    case kInt4:
    case kInt8:
      return FormatDecimal(ParseNumber<int64_t>(text), 0);
    case kNumeric:
      return ConvertTextNumeric(text);
    case kFloat4:
      return FormatDouble(ParseNumber<float>(text));
    case kFloat8:
      return FormatDouble(ParseNumber<double>(text));
    case kDate:
      return "DATE " + QuoteText(text);
    case kTimestamp:
      return "TIMESTAMP " + QuoteText(text);
    default:
      FailType(type);
  }
}

std::string ReadBinaryNumeric(FieldReader& reader) {
  const int digit_count = reader.ReadInteger<uint16_t>();
  const int weight = reader.ReadInteger<int16_t>();
  const auto sign = reader.ReadInteger<uint16_t>();
  const int scale = reader.ReadInteger<uint16_t>();
  if (sign != kNumericPositive && sign != kNumericNegative) FailValue("a finite NUMERIC");
  constexpr int kMaxDoubleScale = 1074;
  if (std::max({digit_count, std::abs(weight), scale}) > kMaxDoubleScale)
    FailValue("a NUMERIC of at most 38 digits");
  const BigInt base = GetPowerOfTen(kNumericDigitWidth);
  BigInt value;
  for (int index = 0; index < digit_count; ++index) {
    const auto digit = reader.ReadInteger<uint16_t>();
    if (digit >= base) FailValue("a NUMERIC with digits below 10,000");
    value = value * base + digit;
  }
  // As in PostgreSQL, digits beyond the scale are dropped.
  const int shift = (weight + 1 - digit_count) * static_cast<int>(kNumericDigitWidth) + scale;
  value = value * GetPowerOfTen(std::max(0, shift)) / GetPowerOfTen(std::max(0, -shift));
  if (sign == kNumericNegative) value = -value;
  // asyncpg sends a Python float with all of its decimal digits.
  if (scale >= kMaxDecimalDigits || (scale > 0 && abs(value) >= GetPowerOfTen(kMaxDecimalDigits))) {
    const mpq_class fraction = mpq_class(value) / GetPowerOfTen(scale);
    if (const double real = fraction.get_d(); std::isnormal(real) && mpq_class(real) == fraction)
      return FormatDouble(real);
  }
  return FormatDecimal(value, -scale);
}

template <typename Integer>
std::string ReadTemporalValue(FieldReader& reader, const SqlType& type, int64_t epoch_offset) {
  using Limits = std::numeric_limits<Integer>;
  const auto value = reader.ReadInteger<Integer>();
  if (value == Limits::min() || value == Limits::max())
    return type.name + (value < 0 ? " '-infinity'" : " 'infinity'");
  if (value >= Limits::max() - epoch_offset) FailValue("a date in the range of its type");
  return type.name + " " + QuoteString(FormatValue(BigInt(value + epoch_offset), type));
}

std::string ReadBinaryValue(TypeOid type, FieldReader& reader) {
  switch (type) {
    case kBool:
      return reader.ReadInteger<uint8_t>() == 0 ? "FALSE" : "TRUE";
    case kInt2:
      return FormatDecimal(reader.ReadInteger<int16_t>(), 0);
    case kInt4:
      return FormatDecimal(reader.ReadInteger<int32_t>(), 0);
    case kInt8:
      return FormatDecimal(reader.ReadInteger<int64_t>(), 0);
    case kNumeric:
      return ReadBinaryNumeric(reader);
    case kFloat4:
      return FormatDouble(std::bit_cast<float>(reader.ReadInteger<uint32_t>()));
    case kFloat8:
      return FormatDouble(std::bit_cast<double>(reader.ReadInteger<uint64_t>()));
    case kDate:
      return ReadTemporalValue<int32_t>(reader, ParseType("DATE"), kEpochOffsetDays);
    case kTimestamp:
      return ReadTemporalValue<int64_t>(reader, ParseType("TIMESTAMP"),
                                        kEpochOffsetDays * kMicrosecondsPerDay);
    default:
      FailType(type);
  }
}

size_t GetParameterNumber(const SqlToken& token) {
  uint16_t number = 0;
  std::from_chars(token.text.data() + 1, token.text.data() + token.text.size(), number);
  if (number == 0) throw UserError(fmt::format("the parameter {:.20} is outside $1 to $65535", token.text));
  return number;
}

}  // namespace

bool IsStringType(TypeOid type) {
  return std::ranges::count(
             std::initializer_list<TypeOid>{kUnspecified, kUnknown, kText, kVarchar, kBpchar, kName}, type) >
         0;
}

bool IsZonedDate(std::string_view value) {
  static const std::regex kPattern(R"(\d{4}-\d\d-\d\d [+-]\d\d(:\d\d){0,2})");
  return std::regex_match(value.begin(), value.end(), kPattern);
}

bool IsZonedTimestamp(std::string_view value) {
  static const std::regex kPattern(R"(\d{4}-\d\d-\d\d \d\d:\d\d:\d\d(\.\d{1,9})?[+-]\d\d(:\d\d){0,2})");
  return std::regex_match(value.begin(), value.end(), kPattern);
}

std::string ConvertMidnightToDate(const std::string& literal) {
  static const std::regex kPattern(R"(TIMESTAMP '(\d{4}-\d\d-\d\d)( 00:00:00)?')");
  std::smatch match;
  return std::regex_match(literal, match, kPattern) ? ConvertTextValue(kDate, match.str(1)) : literal;
}

std::string FormatParameter(TypeOid type, bool is_binary, std::optional<std::string_view> value) {
  if (!value) return "NULL";
  // JDBC's setDate appends the offset of the time zone, which PostgreSQL ignores in a date.
  if (!is_binary && (type == kDate || type == kTimestamp) && IsZonedDate(*value))
    return ConvertTextValue(kDate, value->substr(0, value->find(' ')));
  if (IsStringType(type)) return QuoteText(*value);
  if (!is_binary) return ConvertTextValue(type, *value);
  FieldReader reader(*value);
  std::string literal = ReadBinaryValue(type, reader);
  reader.CheckEnd();
  return literal;
}

std::string FormatPlaceholder(TypeOid type) {
  if (IsStringType(type)) return "NULL";
  if (type == kNumeric) return "1.0";
  return ConvertTextValue(type, type == kDate || type == kTimestamp ? "2000-01-01" : "1");
}

size_t CountParameters(std::string_view sql) {
  size_t count = 0;
  for (const SqlToken& token : TokenizeSql(sql)) {
    if (token.kind == SqlToken::Kind::kParameter) count = std::max(count, GetParameterNumber(token));
  }
  return count;
}

std::string BindParameters(std::string_view sql, const std::vector<std::string>& literals) {
  if (literals.empty()) return std::string(sql);
  std::string bound_sql;
  SqlToken previous;
  for (const SqlToken& token : TokenizeSql(sql)) {
    using enum SqlToken::Kind;
    bound_sql += token.separator;
    // A literal must not merge with an adjacent token.
    const bool is_beside_literal =
        (token.kind == kParameter && previous.kind != kSymbol) ||
        (previous.kind == kParameter && (token.kind != kSymbol || token.Matches(".")));
    if (is_beside_literal && token.separator.empty()) bound_sql += ' ';
    bound_sql += token.kind == kParameter ? literals.at(GetParameterNumber(token) - 1) : token.text;
    if (bound_sql.size() > kMaxMessageBytes) {
      throw PostgresError(sqlstate::kLimitExceeded,
                          fmt::format("the statement and its parameters exceed {} bytes", kMaxMessageBytes));
    }
    previous = token;
  }
  return bound_sql;
}

}  // namespace tercet::postgres
