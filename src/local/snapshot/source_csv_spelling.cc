#include "local/snapshot/source_csv_spelling.h"

#include <fmt/format.h>

#include <array>

#include "common/ascii.h"
#include "common/duckdb.h"
#include "common/error.h"
#include "local/parquet_sql.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxSeparatorBytes = 4;  // the limit of DuckDB's reader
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

std::string FormatIsoDate(const std::string& text) {
  return fmt::format("if({}, TRY_CAST({} AS TIMESTAMP), NULL)",
                     FormatMatch(text, fmt::format("{}{}", kIsoDatePattern, kIsoTimePattern)), text);
}

// strptime reads words such as "infinity" as 1900, "03" as the year 3, and a compact date with a digit
// missing.
std::string FormatParsedDate(const std::string& text, const std::string& date_format) {
  std::vector<std::string> formats;
  const bool has_time =
      date_format.find("%H") != std::string::npos || date_format.find("%I") != std::string::npos;
  for (const char* time_format : std::span(kTimeFormats).first(has_time ? 1 : kTimeFormats.size())) {
    formats.push_back(QuoteString(date_format + time_format));
  }
  if (has_time) {
    // The same file's DATE columns have only the part before the time.
    const std::string date_part = date_format.substr(
        0,
        date_format.find_last_not_of(" T:_-,", std::min(date_format.find("%H"), date_format.find("%I")) - 1) +
            1);
    if (ConvertToLowerCase(date_part).find("%y") != std::string::npos)
      formats.push_back(QuoteString(date_part));
  }
  const std::string_view pattern = date_format == "%Y%m%d" ? R"(\d{8}( .*)?)" : R"(.*\d.*)";
  return fmt::format("if({0} AND year({1}) >= 1000, {1}, NULL)", FormatMatch(text, pattern),
                     fmt::format("try_strptime({}, [{}])", text, JoinSql(formats)));
}

Spelling MakeDateSpelling(const std::string& date_format, const std::string& timestamp) {
  return {fmt::format("--date-format '{}'", date_format), fmt::format("CAST({} AS VARCHAR)", timestamp)};
}

// A format that starts with the year may order the month and the day differently from ISO 8601.
bool PermitsIsoDates(const CsvFormat& format) { return !format.date_format.starts_with("%Y"); }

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

std::string FormatCastCheck(const std::string& text, const SqlType& type) {
  return fmt::format("TRY_CAST({} AS {}) IS NOT NULL", text, type.name);
}

// Zeros may follow the last digit of the scale.
std::string GetCanonicalPattern(const SqlType& type) {
  if (type.kind == TypeKind::kDate) return R"(\S*( 00:00:00)?)";
  if (type.kind == TypeKind::kDouble) return R"([+-]?(\d*(\.\d*)?([eE][+-]?\d+)?|(?i:inf|infinity|nan)))";
  return IsNumberType(type) ? fmt::format(R"([+-]?\d*(\.\d{{0,{}}}0*)?)", type.scale) : "(?s).*";
}

// The exponent must leave no digit beyond the scale. Spreadsheets round numbers of 12 digits or more when
// they write an exponent, so from there on the mantissa must have every digit before the decimal point.
std::string FormatExponentCheck(const std::string& text, const SqlType& type) {
  const std::string exponent = fmt::format(
      R"(TRY_CAST(regexp_extract({}, '^[+-]?\d+\.?\d*[eE]([+-]?\d\d?\d?)$', 1) AS INTEGER))", text);
  return fmt::format(
      R"((strlen(regexp_extract({0}, '\.(\d*?)0*[eE]', 1)) - {1} <= {2} OR {0} ILIKE '0e%') AND )"
      R"((abs(TRY_CAST({0} AS DOUBLE)) < 1e11 OR strlen(regexp_extract({0}, '\.(\d*)', 1)) >= {1}))",
      text, exponent, type.scale);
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
  if (!IsNumberType(type)) return FormatCastCheck(text, type);
  if (format.decimal_separator == ",") return "FALSE";
  const bool expects_three_digits = (type.kind == TypeKind::kDouble || type.scale >= 3) && separator != ";";
  if (expects_three_digits || !format.decimal_separator.empty()) return FormatExactnessCheck(text, type);
  return FormatExactnessCheck(text, type) + " AND NOT " + FormatMatch(text, R"([+-]?[1-9]\d{0,2}\.\d{3})");
}

std::string FormatExactnessCheck(const std::string& canonical_text, const SqlType& type) {
  std::string has_exact_digits = FormatMatch(canonical_text, GetCanonicalPattern(type));
  if (IsIntegerOrDecimal(type))
    has_exact_digits = fmt::format("if({}, TRUE, coalesce({}, FALSE))", has_exact_digits,
                                   FormatExponentCheck(canonical_text, type));
  return has_exact_digits + " AND " + FormatCastCheck(canonical_text, type);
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
  if (!IsNumberType(type)) return "see --null-text";
  const std::string digits =
      type.kind == TypeKind::kDouble
          ? ""
          : fmt::format(", with at most {} decimal digits and no exponent that may hide rounding",
                        type.scale);
  return fmt::format("expected one spelling in the whole column{}; see --decimal-separator and --null-text",
                     digits);
}

}  // namespace tercet
