#include "local/ingest/text_casts.h"

#include <fmt/ranges.h>

#include <array>
#include <map>
#include <optional>
#include <regex>
#include <vector>

#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr std::string_view kIsoDatePattern = R"(\d{4}[-/]\d\d?[-/]\d\d?)";
constexpr std::string_view kMicrosecondsPattern = R"((\.\d{0,6}0*)?)";
constexpr std::string_view kIsoTimePattern =
    R"(([ T]\d\d?:\d\d(:\d\d(\.\d{1,6}0*)?(Z|\+00(:?00)?| UTC)?)?)?)";

// A list, STRUCT or MAP with an escape such as JSON's \n in a quoted member. DuckDB's cast drops the
// backslash.
constexpr std::string_view kLostEscapePattern =
    R"re((?s)([^'"]|"([^"\\]|\\.)*"|'([^'\\]|\\.)*')*("([^"\\]|\\.)*|'([^'\\]|\\.)*)\\[^\\'"/].*)re";

std::string FormatMatch(const std::string& text, std::string_view pattern) {
  return fmt::format("regexp_full_match({}, {})", text, QuoteString(pattern));
}

bool IsFloatingPoint(const SqlType& type) { return type == kDoubleType || type.name == "FLOAT"; }

// A number with a unit of an INTERVAL. DuckDB's cast truncates a fraction of a year or a longer unit to
// months, of a quarter or a month to days, and of the other units to microseconds.
std::string GetIntervalPartPattern() {
  static constexpr auto kExactFractions = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"", "[a-z]+"},
      {R"(\d{0,3})", "(ms|millis)[a-z]*"},
      {R"(\d{0,6})", "[dm]|(s|min|h|day|w)[a-z]*"},
      {R"(\d?)", "(mon|quarter)[a-z]*"},
      {"(25|5|75)", "y[a-z]*"},
      {R"(\d?(25|5|75)?)", "dec[a-z]*"},
      {R"(\d{0,2}(25|5|75)?)", "c[a-z]*"},
      {R"(\d{0,3}(25|5|75)?)", "mils?|millen[a-z]*"},
  });
  std::vector<std::string> patterns;
  patterns.reserve(kExactFractions.size());
  for (const auto& [fraction, unit] : kExactFractions)
    patterns.push_back(fmt::format(R"((\.{}0*)?\s*({}))", fraction, unit));
  return fmt::format(R"([+-]?\d+({}))", fmt::join(patterns, "|"));
}

// Zeros may follow the last digit of the scale. DuckDB's casts ignore what follows a time, and further
// digits.
std::string GetCanonicalPattern(const SqlType& type) {
  static const std::map<std::string, int> kFractionDigits = {
      {"TIME", 6},         {"TIME_NS", 9},      {"TIME WITH TIME ZONE", 6},     {"TIMESTAMP_S", 0},
      {"TIMESTAMP_MS", 3}, {"TIMESTAMP_NS", 9}, {"TIMESTAMP WITH TIME ZONE", 6}};
  if (IsTemporal(type)) {
    return fmt::format(R"({}( \(BC\))?{}|-?infinity)", kIsoDatePattern,
                       type.kind == TypeKind::kDate ? "" : kIsoTimePattern);
  }
  if (IsFloatingPoint(type)) return R"([+-]?(\d*(\.\d*)?([eE][+-]?\d+)?|(?i:inf|infinity|nan)))";
  if (IsNumberType(type)) return fmt::format(R"([+-]?\d*(\.\d{{0,{}}}0*)?)", type.scale);
  if (type.name == "BIGNUM") return R"([+-]?\d+)";
  if (type.name == "INTERVAL") {
    return fmt::format(R"((?i)[@\s]*([+-]?\d+{1}|({0}\s*)*(ago|[+-]?\d+:\d\d?(:\d\d?{1})?)?)\s*)",
                       GetIntervalPartPattern(), kMicrosecondsPattern);
  }
  if (!kFractionDigits.contains(type.name)) return "(?s).*";
  const std::string time =
      fmt::format(R"(\d\d?:\d\d?(:\d\d?(\.\d{{0,{}}}0*)?)?({}))", kFractionDigits.at(type.name),
                  type.name.ends_with("ZONE") ? R"(Z| ?[+-]\d\d(:?\d\d){0,2}| UTC| \w+/[\w/+-]+|)"
                                              : R"(Z|\+00(:?00)?| UTC|)");
  return type.name.starts_with("TIMESTAMP") ? fmt::format("{}([ T]{})?|-?infinity", kIsoDatePattern, time)
                                            : time;
}

// The STRUCT or MAP `type` with members that keep the fraction of a number and the time of a date.
std::string WidenMemberTypes(const SqlType& type) {
  static const std::regex kExactNumber(
      R"(\b(U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|DECIMAL\(\d+,\d+\))(?=[,)\[]))");
  static const std::regex kDate(R"(\bDATE(?=[,)\[]))");
  return std::regex_replace(std::regex_replace(type.name, kExactNumber, "DOUBLE"), kDate, "TIMESTAMP");
}

// DuckDB's cast gives infinity for 1e400, and zero for 1e-400.
std::string FormatMagnitudeCheck(const std::string& text, const SqlType& type) {
  return fmt::format("if(isinf({0}) OR {0} = 0, NOT regexp_matches({1}, '^[^eE]*[1-9]'), TRUE)",
                     FormatTextCast(text, type), text);
}

// The number `text` with its decimal point moved by its exponent. DuckDB 1.5.1's cast of an exponent to an
// exact type exceeds the precision, drops digits, and refuses valid values.
std::string FormatWithoutExponent(const std::string& text) {
  const auto extract_part = [&](int group) {
    return fmt::format(R"(regexp_extract({}, '^([+-]?)(\d+)\.?(\d*)[eE]([+-]?\d\d?\d?)$', {}))", text, group);
  };
  const std::string digits = fmt::format("{} || {}", extract_part(2), extract_part(3));
  const std::string point =
      fmt::format("(strlen({}) + TRY_CAST({} AS INTEGER))", extract_part(2), extract_part(4));
  return fmt::format(
      "{0} || if({2} > 0, rpad({1}, {2}::INTEGER, '0') || '.' || substr({1}, {2} + 1), '0.' || repeat('0', "
      "-{2}) || {1})",
      extract_part(1), digits, point);
}

// The exponent must leave no digit beyond the scale. Spreadsheets round numbers of 12 digits or more when
// they write an exponent, so from there on the mantissa must have every digit before the decimal point.
std::string FormatExponentCheck(const std::string& text, const SqlType& type) {
  const std::string exponent = fmt::format(
      R"(TRY_CAST(regexp_extract({}, '^[+-]?\d+\.?\d*[eE]([+-]?\d\d?\d?)$', 1) AS INTEGER))", text);
  return fmt::format(
      R"({2} AND )"
      R"((abs(TRY_CAST({0} AS DOUBLE)) < 1e11 OR strlen(regexp_extract({0}, '\.(\d*)', 1)) >= {1}))",
      text, exponent, FormatMatch(FormatWithoutExponent(text), GetCanonicalPattern(type)));
}

}  // namespace

std::string FormatExactnessCheck(const std::string& canonical_text, const SqlType& type) {
  std::string check = FormatMatch(canonical_text, GetCanonicalPattern(type));
  if (IsIntegerOrDecimal(type))
    check =
        fmt::format("if({}, TRUE, coalesce({}, FALSE))", check, FormatExponentCheck(canonical_text, type));
  if (type.name == "BLOB")  // the cast would keep the digits of PostgreSQL's \x4142 as characters
    check = "NOT " + FormatMatch(canonical_text, R"(\\x([0-9a-f]{2}){2,}|0x[[:xdigit:]]*)");
  if (IsFloatingPoint(type)) check += " AND " + FormatMagnitudeCheck(canonical_text, type);
  if (const std::optional<SqlType> element_type = FindElementType(type)) {
    check = fmt::format(
        "coalesce(list_bool_and(list_transform(TRY_CAST({} AS VARCHAR[]), lambda element: element IS NULL OR "
        "coalesce({}, FALSE))), TRUE)",
        canonical_text, FormatExactnessCheck("element", *element_type));
  }
  const bool has_members = type.name.starts_with("STRUCT(") || type.name.starts_with("MAP(");
  if (has_members) {
    check = fmt::format("TRY_CAST(TRY_CAST({0} AS {1}) AS {2}) = TRY_CAST({0} AS {2})", canonical_text,
                        type.name, WidenMemberTypes(type));
  }
  if (has_members || type.name.ends_with(']'))
    check += " AND NOT " + FormatMatch(canonical_text, kLostEscapePattern);
  return check + " AND " + FormatTextCast(canonical_text, type) + " IS NOT NULL";
}

std::string FormatTextCast(const std::string& canonical_text, const SqlType& type) {
  if (!IsIntegerOrDecimal(type)) return fmt::format("TRY_CAST({} AS {})", canonical_text, type.name);
  return fmt::format(
      "if(contains({0}, 'e') OR contains({0}, 'E'), TRY_CAST({1} AS {2}), TRY_CAST({0} AS {2}))",
      canonical_text, FormatWithoutExponent(canonical_text), type.name);
}

}  // namespace tercet
