#include "local/snapshot/source_csv_spelling.h"

#include <fmt/format.h>

#include <array>
#include <map>
#include <optional>
#include <regex>

#include "common/ascii.h"
#include "common/duckdb.h"
#include "common/error.h"
#include "local/parquet_sql.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxSeparatorBytes = 4;
constexpr std::string_view kIsoDatePattern = R"(\d{4}[-/]\d\d?[-/]\d\d?)";
constexpr std::string_view kIsoTimePattern =
    R"(([ T]\d\d?:\d\d(:\d\d(\.\d{1,6}0*)?(Z|\+00(:?00)?| UTC)?)?)?)";
// Only formats with a year of four digits: nothing in a file tells the century or the position of "03".
constexpr std::array kDateFormats = {"%d.%m.%Y", "%d/%m/%Y",  "%m/%d/%Y", "%d-%m-%Y", "%m-%d-%Y",
                                     "%m.%d.%Y", "%Y.%m.%d",  "%Y%m%d",   "%d-%b-%Y", "%d %b %Y",
                                     "%d %B %Y", "%b %d, %Y", "%B %d, %Y"};
constexpr std::array kTimeFormats = {"", " %H:%M", " %H:%M:%S", " %H:%M:%S.%f", " %I:%M %p", " %I:%M:%S %p"};

std::string FormatMatch(const std::string& text, std::string_view pattern) {
  return fmt::format("regexp_full_match({}, {})", text, QuoteString(pattern));
}

// Thousands may be separated by the other of '.' and ',', an apostrophe, or a space of any width. Accounting
// systems write a negative number in parentheses or with a trailing minus.
Spelling MakeNumberSpelling(const std::string& field, const SqlType& type, char decimal_separator) {
  const std::string text =
      fmt::format(R"(regexp_replace({}, '^\((.+)\)$|^(.+)-$|^\x{{2212}}(.+)$', '-\1\2\3'))", field);
  const std::string thousands = fmt::format(R"([{}'\x{{2019}}\pZ])", decimal_separator == '.' ? ',' : '.');
  std::string pattern =
      fmt::format(R"([+-]?(\d*|[1-9]\d{{0,2}}({}\d{{3}})+)([{}]\d*)?)", thousands, decimal_separator);
  pattern += R"(([eE][+-]?\d+)?)";
  if (type.kind == TypeKind::kDouble) pattern += "|[+-]?(?i:inf|infinity|nan)";
  return {fmt::format("--decimal-separator {}", decimal_separator),
          fmt::format("if({}, replace(regexp_replace({}, {}, '', 'g'), ',', '.'), NULL)",
                      FormatMatch(text, pattern), text, QuoteString(thousands))};
}

std::string FormatIsoDate(const std::string& field) {
  // DuckDB's cast accepts a time zone only after seconds.
  const std::string text =
      fmt::format(R"(regexp_replace({}, '([ T]\d\d?:\d\d)(Z|\+00(:?00)?| UTC)$', '\1'))", field);
  return fmt::format("if({}, TRY_CAST({} AS TIMESTAMP), NULL)",
                     FormatMatch(text, fmt::format("{}{}", kIsoDatePattern, kIsoTimePattern)), text);
}

// The specifiers of strptime, and the literal characters.
std::vector<std::string> SplitDateFormat(const std::string& date_format) {
  std::vector<std::string> items;
  for (size_t index = 0; index < date_format.size(); ++index) {
    std::string& item = items.emplace_back(1, date_format[index]);
    if (item != "%") continue;
    if (date_format.substr(index + 1, 1) == "-") ++index;
    item += date_format.substr(++index, 1);
  }
  return items;
}

// SQL that is TRUE if strptime reads `text` as the `timestamp` that it spells. It alone would accept a number
// that lacks a digit although no separator delimits it, day 366 of a common year, and nanoseconds.
std::string FormatDigitCheck(const std::string& text, const std::string& date_format,
                             const std::string& timestamp) {
  static const std::map<std::string, int> kDigitCounts = {
      {"%Y", 4}, {"%G", 4}, {"%y", 2}, {"%m", 2}, {"%d", 2}, {"%H", 2}, {"%I", 2}, {"%M", 2},
      {"%S", 2}, {"%j", 3}, {"%U", 2}, {"%V", 2}, {"%W", 2}, {"%u", 1}, {"%w", 1}};
  const std::vector<std::string> items = SplitDateFormat(date_format);
  const auto is_number = [&](size_t index) {
    return index < items.size() && (kDigitCounts.contains(items[index]) || items[index] == "%f" ||
                                    items[index] == "%g" || items[index] == "%n");
  };
  std::string pattern;
  std::vector<std::string> ordinals;  // the specifiers of the pattern's groups
  for (size_t index = 0; index < items.size(); ++index) {
    const std::string& item = items[index];
    if (item == "%c" || item == "%x" || item == "%X" || item == "%T") {
      pattern += R"(\d[\d :-]+)";
    } else if (item[0] >= '0' && item[0] <= '9') {
      pattern += item;
    } else if (!is_number(index)) {
      if (!pattern.ends_with(R"(\D+)")) pattern += R"(\D+)";
    } else if (!kDigitCounts.contains(item)) {
      pattern += R"(\d{1,6}0*)";
    } else {
      const bool is_ordinal = item == "%j" || item == "%U" || item == "%V" || item == "%W";
      if (is_ordinal) ordinals.push_back(item);
      pattern += fmt::format(R"(({}\d{{{},{}}}))", is_ordinal ? "" : "?:",
                             is_number(index - 1) || is_number(index + 1) ? kDigitCounts.at(item) : 1,
                             kDigitCounts.at(item));
    }
  }
  pattern = "^" + pattern + R"((?:\s.*)?$)";
  std::string check = FormatMatch(text, pattern);
  for (size_t group = 0; group < ordinals.size(); ++group) {
    check += fmt::format(" AND TRY_CAST(regexp_extract({}, {}, {}) AS INTEGER) = strftime({}, '{}')::INTEGER",
                         text, QuoteString(pattern), group + 1, timestamp, ordinals[group]);
  }
  return check;
}

// strptime reads words such as "infinity" as 1900, and "03" as the year 3.
std::string FormatParsedDate(const std::string& text, const std::string& date_format) {
  const auto parse_date = [&](const std::string& format, size_t time_format_count) {
    std::vector<std::string> formats;
    for (const char* time_format : std::span(kTimeFormats).first(time_format_count))
      formats.push_back(QuoteString(format + time_format));
    const std::string timestamp = fmt::format("try_strptime({}, [{}])", text, JoinSql(formats));
    return fmt::format("if({0} AND year({1}) >= 1000, {1}, NULL)", FormatDigitCheck(text, format, timestamp),
                       timestamp);
  };
  const size_t time_index = std::min(date_format.find("%H"), date_format.find("%I"));
  if (time_index == std::string::npos) return parse_date(date_format, kTimeFormats.size());
  // The same file's DATE columns have only the part before the time.
  const std::string date_part =
      date_format.substr(0, date_format.find_last_not_of(" T:_-,", time_index - 1) + 1);
  if (ConvertToLowerCase(date_part).find("%y") == std::string::npos) return parse_date(date_format, 1);
  return fmt::format("coalesce({}, {})", parse_date(date_format, 1), parse_date(date_part, 1));
}

Spelling MakeDateSpelling(const std::string& date_format, const std::string& timestamp) {
  return {fmt::format("--date-format '{}'", date_format), fmt::format("CAST({} AS VARCHAR)", timestamp)};
}

// A format that starts with the year may order the month and the day differently from ISO 8601.
bool PermitsIsoDates(const CsvFormat& format) {
  return !format.date_format.starts_with("%Y") || format.date_format == "%Y-%m-%d";
}

std::vector<Spelling> ListDateSpellings(const std::string& text, const CsvFormat& format) {
  if (!format.date_format.empty()) {
    const std::string date = FormatParsedDate(text, format.date_format);
    return {MakeDateSpelling(
        format.date_format,
        PermitsIsoDates(format) ? fmt::format("coalesce({}, {})", FormatIsoDate(text), date) : date)};
  }
  std::vector<Spelling> spellings = {MakeDateSpelling("%Y-%m-%d", FormatIsoDate(text))};
  for (const char* date_format : kDateFormats) {
    spellings.push_back(MakeDateSpelling(date_format, FormatParsedDate(text, date_format)));
  }
  return spellings;
}

std::vector<Spelling> ListTimeSpellings(const std::string& text) {
  return {
      {"",
       fmt::format(
           "if({1}, try_strptime({0}, ['%I:%M %p', '%I:%M:%S %p', '%I:%M:%S.%f %p'])::TIME::VARCHAR, {0})",
           text, FormatMatch(text, "(?i).*[ap]m"))}};
}

bool IsFloatingPoint(const SqlType& type) { return type == kDoubleType || type.name == "FLOAT"; }

std::string FormatCastCheck(const std::string& text, const SqlType& type) {
  return FormatTextCast(text, type) + " IS NOT NULL";
}

// Zeros may follow the last digit of the scale. DuckDB's casts ignore what follows a time, and further
// digits.
std::string GetCanonicalPattern(const SqlType& type) {
  static const std::map<std::string, int> kFractionDigits = {
      {"TIME", 6},         {"TIME_NS", 9},      {"TIME WITH TIME ZONE", 6},     {"TIMESTAMP_S", 0},
      {"TIMESTAMP_MS", 3}, {"TIMESTAMP_NS", 9}, {"TIMESTAMP WITH TIME ZONE", 6}};
  if (type.kind == TypeKind::kDate) return R"(\S*( 00:00:00)?)";
  if (IsFloatingPoint(type)) return R"([+-]?(\d*(\.\d*)?([eE][+-]?\d+)?|(?i:inf|infinity|nan)))";
  if (IsNumberType(type)) return fmt::format(R"([+-]?\d*(\.\d{{0,{}}}0*)?)", type.scale);
  if (type.name == "INTERVAL") return R"(([^.]|\.\d{0,6}0*(\D|$))*)";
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

// A TIMESTAMP column uses timestamp_format if it is stated.
CsvFormat SelectDateFormat(CsvFormat format, const SqlType& type) {
  if (type.kind == TypeKind::kTimestamp && !format.timestamp_format.empty())
    format.date_format = format.timestamp_format;
  return format;
}

void ValidateDateFormat(std::string_view option, const std::string& date_format) {
  const auto has_specifier = [&](std::string_view specifier) {
    return date_format.find(specifier) != std::string::npos;
  };
  if ((!has_specifier("%Y") && !has_specifier("%y")) || has_specifier("%z") || has_specifier("%Z")) {
    throw UserError(
        fmt::format("{} '{}' needs a year and no time zone; an example is '%d.%m.%Y'", option, date_format));
  }
  try {
    DuckDbConnection(DuckDbDatabase()).Execute("SELECT " + FormatParsedDate("'1'", date_format));
  } catch (const DuckDbError& error) {
    throw UserError(fmt::format("{} '{}' is invalid: {}", option, date_format, error.what()));
  }
}

}  // namespace

void ValidateCsvFormat(const CsvFormat& format) {
  if (format.separator.size() > kMaxSeparatorBytes ||
      format.separator.find_first_of("\"\r\n") != std::string::npos) {
    throw UserError(fmt::format("--separator must have at most {} bytes, and no quote or line break",
                                kMaxSeparatorBytes));
  }
  if (!format.date_format.empty()) ValidateDateFormat("--date-format", format.date_format);
  if (!format.timestamp_format.empty()) ValidateDateFormat("--timestamp-format", format.timestamp_format);
}

std::vector<Spelling> ListSpellings(const std::string& text, const SqlType& type, const CsvFormat& format) {
  if (IsTemporal(type)) return ListDateSpellings(text, SelectDateFormat(format, type));
  if (type.name == "TIME") return ListTimeSpellings(text);
  if (!IsNumberType(type)) return {{"", text}};
  if (!format.decimal_separator.empty())
    return {MakeNumberSpelling(text, type, format.decimal_separator == "," ? ',' : '.')};
  return {MakeNumberSpelling(text, type, '.'), MakeNumberSpelling(text, type, ',')};
}

std::string FormatPlainCheck(const std::string& text, const SqlType& type, const CsvFormat& format,
                             const std::string& separator) {
  if (IsTemporal(type)) {
    if (!PermitsIsoDates(SelectDateFormat(format, type))) return "FALSE";
    const std::string_view time_pattern = type.kind == TypeKind::kDate ? "" : kIsoTimePattern;
    return FormatMatch(text, fmt::format("{}{}", kIsoDatePattern, time_pattern)) + " AND " +
           FormatCastCheck(text, type);
  }
  if (!IsNumberType(type)) return FormatExactnessCheck(text, type);
  if (format.decimal_separator == ",") return "FALSE";
  const bool expects_three_digits = (type.kind == TypeKind::kDouble || type.scale >= 3) && separator != ";";
  if (expects_three_digits || !format.decimal_separator.empty()) return FormatExactnessCheck(text, type);
  return FormatExactnessCheck(text, type) + " AND NOT " + FormatMatch(text, R"([+-]?[1-9]\d{0,2}\.\d{3})");
}

std::string FormatExactnessCheck(const std::string& canonical_text, const SqlType& type) {
  std::string check = FormatMatch(canonical_text, GetCanonicalPattern(type));
  if (IsIntegerOrDecimal(type))
    check =
        fmt::format("if({}, TRUE, coalesce({}, FALSE))", check, FormatExponentCheck(canonical_text, type));
  if (IsFloatingPoint(type)) check += " AND " + FormatMagnitudeCheck(canonical_text, type);
  if (const std::optional<SqlType> element_type = FindElementType(type)) {
    check = fmt::format(
        "coalesce(list_bool_and(list_transform(TRY_CAST({} AS VARCHAR[]), lambda element: element IS NULL OR "
        "coalesce({}, FALSE))), TRUE)",
        canonical_text, FormatPlainCheck("element", *element_type, {.decimal_separator = "."}, ","));
  }
  if (type.name.starts_with("STRUCT(") || type.name.starts_with("MAP(")) {
    check = fmt::format("TRY_CAST(TRY_CAST({0} AS {1}) AS {2}) = TRY_CAST({0} AS {2})", canonical_text,
                        type.name, WidenMemberTypes(type));
  }
  return check + " AND " + FormatCastCheck(canonical_text, type);
}

std::string FormatTextCast(const std::string& canonical_text, const SqlType& type) {
  if (!IsIntegerOrDecimal(type)) return fmt::format("TRY_CAST({} AS {})", canonical_text, type.name);
  return fmt::format(
      "if(contains({0}, 'e') OR contains({0}, 'E'), TRY_CAST({1} AS {2}), TRY_CAST({0} AS {2}))",
      canonical_text, FormatWithoutExponent(canonical_text), type.name);
}

std::string DescribeExpectedSpelling(const SqlType& type, const CsvFormat& format) {
  if (IsTemporal(type)) {
    const std::string_view time =
        type.kind == TypeKind::kDate ? "a time of day" : "a time zone other than UTC";
    if (const std::string date_format = SelectDateFormat(format, type).date_format; !date_format.empty())
      return fmt::format("expected '{}', without {}; see --date-format and --timestamp-format", date_format,
                         time);
    return fmt::format(
        "expected one spelling in the whole column, with a four-digit year and without {}; see --date-format "
        "and "
        "--null-text",
        time);
  }
  if (!IsNumberType(type))
    return "expected DuckDB's spelling, with no digits or time zone that the type lacks; see --null-text";
  const std::string digits =
      type.kind == TypeKind::kDouble
          ? ""
          : fmt::format(", with at most {} decimal digits and no exponent that may hide rounding",
                        type.scale);
  return fmt::format("expected one spelling in the whole column{}; see --decimal-separator and --null-text",
                     digits);
}

}  // namespace tercet
