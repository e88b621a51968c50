#include "local/ingest/csv/csv_values.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>

#include "common/ascii.h"

namespace tercet {
namespace {

using enum ParsedValue::Fit;

constexpr std::string_view kIsoDateFormat = "%Y-%m-%d";
// Only formats with a year of four digits: nothing in a file tells the century or the position of "03".
constexpr auto kDateFormats = std::to_array<std::string_view>(
    {kIsoDateFormat, "%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y", "%d-%m-%Y", "%m-%d-%Y", "%m.%d.%Y", "%Y.%m.%d",
     "%Y%m%d", "%d-%b-%Y", "%d %b %Y", "%d%b%Y", "%b %d, %Y", "%b %d %Y"});
// Besides the other of '.' and ','.
constexpr auto kGroupSeparators =
    std::to_array<std::string_view>({"'", "\u2019", " ", "\u00A0", "\u2009", "\u202F"});
constexpr auto kBooleanTexts =
    std::to_array<std::string_view>({"false", "true", "f", "t", "0", "1", "no", "yes", "n", "y"});
// Spreadsheets round numbers of this many digits when they write an exponent.
constexpr int kMinRoundedDigitCount = 12;
constexpr size_t kMaxExponentDigitCount = 3;

unsigned __int128 GetMagnitude(const BigInt& value) {
  const BigInt magnitude = abs(value);
  return static_cast<unsigned __int128>(BigInt(magnitude >> 64).get_ui()) << 64 | magnitude.get_ui();
}

bool RemovePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix[0]) || !text.starts_with(prefix)) return false;  // the first avoids memcmp
  text.remove_prefix(prefix.size());
  return true;
}

std::string_view RemoveDigits(std::string_view& text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
  text.remove_prefix(digits.size());
  return digits;
}

// Returns whether the number is negative. Accounting systems write (5) or 5-.
bool RemoveSign(std::string_view& text) {
  if (text.ends_with('-') || (text.ends_with(')') && RemovePrefix(text, "("))) {
    text.remove_suffix(1);
    return true;
  }
  return !RemovePrefix(text, "+") && (RemovePrefix(text, "-") || RemovePrefix(text, "\u2212"));
}

// The digits before the decimal separator. An invalid group of thousands stays in `text`.
std::string RemoveIntegerPart(std::string_view& text, char decimal_separator) {
  std::string digits(RemoveDigits(text));
  if (digits.empty() || digits.size() > 3 || digits[0] == '0') return digits;
  for (std::string_view rest = text;
       RemovePrefix(rest, decimal_separator == '.' ? "," : ".") ||
       std::ranges::any_of(kGroupSeparators, [&](auto separator) { return RemovePrefix(rest, separator); });
       text = rest) {
    const std::string_view group = RemoveDigits(rest);
    if (group.size() != 3) break;
    digits += group;
  }
  return digits;
}

ParsedValue ParseDouble(bool is_negative, std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (end != text.end() || text.starts_with('-') || text.ends_with(')')) return {};
  if (error != std::errc()) return {kInexact};
  return {kExact, std::bit_cast<int64_t>(is_negative ? -value : value)};
}

// Most numbers have only a few digits and a decimal separator. Returns the unscaled value of such a `text`.
std::optional<uint64_t> ParseShortNumber(std::string_view text, char decimal_separator, int scale) {
  if (text.size() + scale > kMaxInt64Precision) return std::nullopt;
  uint64_t value = 0;
  size_t separator_index = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    if (const uint8_t digit = text[index] - '0'; digit <= 9) {
      value = 10 * value + digit;
    } else if (text[index] == decimal_separator && index > 0 && separator_index == 0) {
      separator_index = index;
      scale -= static_cast<int>(text.size() - index - 1);
    } else {
      return std::nullopt;
    }
  }
  for (; scale > 0; --scale) value *= 10;
  return scale == 0 ? std::optional(value) : std::nullopt;
}

}  // namespace

ValueParser::ValueParser(const SqlType& type, const CsvFormat& format)
    : type_(type.name == "FLOAT" ? kDoubleType : type) {
  if (type.kind == TypeKind::kBoolean) spellings_ = {""};
  if (IsNumberType(type_)) spellings_ = {".", ","};
  if (IsNumberType(type_) && !format.decimal_separator.empty()) spellings_ = {format.decimal_separator};
  if (IsTemporal(type)) spellings_.assign(kDateFormats.begin(), kDateFormats.end());
  if (IsTemporal(type) && !format.date_format.empty()) spellings_ = {format.date_format};
  if (type.kind == TypeKind::kTimestamp && !format.timestamp_format.empty())
    spellings_ = {format.timestamp_format};
  if (!IsIntegerOrDecimal(type)) return;
  const Range range = GetTypeRange(type);
  max_positive_magnitude_ = GetMagnitude(range.maximum);
  max_negative_magnitude_ = GetMagnitude(range.minimum);
}

std::string ValueParser::GetConvention(size_t spelling) const {
  const std::string& text = spellings_[spelling];
  if (IsNumberType(type_)) return text == "." ? "a decimal point" : "a decimal comma";
  if (text.starts_with("%d") && text.find("%m") != std::string::npos) return "the day first";
  return text.starts_with("%m") ? "the month first" : "";
}

CsvReading ValueParser::GetReading(size_t spelling) const {
  const std::string& text = spellings_[spelling];
  if (IsNumberType(type_))
    return {text == "." ? "it has a decimal point" : "it has a decimal comma", {{"decimal-separator", text}}};
  return {text.starts_with("%d") ? "the day is first" : "the month is first", {{"date-format", text}}};
}

ParsedValue ValueParser::ParseValue(std::string_view text, size_t spelling) const {
  const std::string_view format = spellings_[spelling];
  if (type_.kind == TypeKind::kBoolean) {
    const auto* match = std::ranges::find_if(kBooleanTexts, [&](auto word) {
      return std::ranges::equal(text, word, {}, ConvertLetterToLowerCase);
    });
    return match == kBooleanTexts.end() ? ParsedValue()
                                        : ParsedValue{kExact, (match - kBooleanTexts.begin()) % 2};
  }
  if (type_.kind != TypeKind::kDate && type_.kind != TypeKind::kTimestamp)
    return ParseNumber(text, format[0]);
  if (text == "infinity" || text == "-infinity") {  // as PostgreSQL and DuckDB write it, in any date style
    const int64_t infinity = type_.kind == TypeKind::kDate ? INT32_MAX : INT64_MAX;
    return {kExact, text[0] == '-' ? -infinity : infinity};
  }
  std::optional<int64_t> time = ParseTimestamp(text, format);
  // Another format that starts with the year may order the month and the day differently from ISO 8601.
  if (!time && spelling == 0 && (!format.starts_with("%Y") || format == kIsoDateFormat))
    time = ParseTimestamp(text, text.find('/') == 4 ? "%Y/%m/%d" : kIsoDateFormat);
  if (!time) return {};
  if (type_.kind == TypeKind::kTimestamp) return {kExact, *time};
  return *time % kMicrosecondsPerDay == 0 ? ParsedValue{kExact, *time / kMicrosecondsPerDay}
                                          : ParsedValue{kInexact};
}

[[gnu::flatten]] ParsedValue ValueParser::ParseNumber(std::string_view text, char decimal_separator) const {
  const bool is_negative = RemoveSign(text);
  if (text.empty()) return {};
  if (type_.kind != TypeKind::kDouble) {
    if (const auto magnitude = ParseShortNumber(text, decimal_separator, type_.scale))
      return ApplySign(is_negative, *magnitude);
  } else if (decimal_separator == '.' || text.find('.') == std::string_view::npos) {
    if (const ParsedValue parsed = ParseDouble(is_negative, text); parsed.fit != kMismatch) return parsed;
  }
  std::string digits = RemoveIntegerPart(text, decimal_separator);
  const std::string_view fraction = RemovePrefix(text, {&decimal_separator, 1}) ? RemoveDigits(text) : "";
  if (digits.append(fraction).empty()) return {};
  int exponent = 0;
  if (RemovePrefix(text, "e") || RemovePrefix(text, "E")) {
    const int sign = !RemovePrefix(text, "+") && RemovePrefix(text, "-") ? -1 : 1;
    const std::string exponent_digits(RemoveDigits(text));
    if (exponent_digits.empty() || exponent_digits.size() > kMaxExponentDigitCount) return {};
    exponent = sign * std::stoi(exponent_digits);
  }
  if (!text.empty()) return {};
  exponent -= static_cast<int>(fraction.size());
  if (type_.kind == TypeKind::kDouble)
    return ParseDouble(is_negative, fmt::format("{}e{}", digits, exponent));
  return ScaleDigits(is_negative, digits, exponent);
}

// The number is `digits` * 10^`exponent`.
ParsedValue ValueParser::ScaleDigits(bool is_negative, std::string_view digits, int exponent) const {
  while (digits.starts_with('0')) digits.remove_prefix(1);
  if (digits.empty()) return {kExact, 0};
  if (exponent > 0 && std::ssize(digits) + exponent >= kMinRoundedDigitCount) return {kInexact};
  for (exponent += type_.scale; exponent < 0 && digits.ends_with('0'); ++exponent) digits.remove_suffix(1);
  if (exponent < 0) return {kInexact};
  unsigned __int128 magnitude = 0;
  for (size_t index = 0; index < digits.size() + exponent; ++index) {
    if (__builtin_mul_overflow(magnitude, 10, &magnitude) ||
        __builtin_add_overflow(magnitude, index < digits.size() ? digits[index] - '0' : 0, &magnitude))
      return {kInexact};
  }
  return ApplySign(is_negative, magnitude);
}

ParsedValue ValueParser::ApplySign(bool is_negative, unsigned __int128 magnitude) const {
  if (magnitude > (is_negative ? max_negative_magnitude_ : max_positive_magnitude_)) return {kInexact};
  return {kExact, static_cast<__int128>(is_negative ? -magnitude : magnitude)};
}

bool ValueParser::HasSpelling(std::string_view text) const {
  for (size_t spelling = 0; spelling < spellings_.size(); ++spelling) {
    if (ParseValue(text, spelling).fit != kMismatch) return true;
  }
  return spellings_.empty();
}

std::string ValueParser::DescribeExpectedText() const {
  const std::string dates =
      "one --date-format in the whole column, by default with a four-digit year, and without ";
  if (IsTemporal(type_))
    return dates + (type_.kind == TypeKind::kDate ? "a time" : "a time zone other than UTC");
  if (!IsNumberType(type_)) return "DuckDB's spelling, with no digits or time zone that the type lacks";
  const std::string digits =
      fmt::format(", at most {} decimal digits and no exponent that may hide rounding", type_.scale);
  return "one --decimal-separator in the whole column" + (type_ == kDoubleType ? "" : digits);
}

std::string FormatExactNumber(__int128 value, const SqlType& type) {
  const bool is_negative = value < 0 && type.name != "UHUGEINT";
  const auto bits = static_cast<unsigned __int128>(value);
  std::string digits = fmt::format("{:0{}}", is_negative ? -bits : bits, type.scale + 1);
  if (type.scale > 0) digits.insert(digits.size() - type.scale, ".");
  return is_negative ? "-" + digits : digits;
}

}  // namespace tercet
