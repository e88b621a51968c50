// Converts the text of a CSV field to a number, a date or a BOOLEAN, exactly or not at all. DuckDB's casts
// would round surplus digits and drop a time zone.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/sql_type.h"
#include "local/ingest/csv/csv_format.h"

namespace tercet {

struct ParsedValue {
  enum class Fit {
    kMismatch,  // the text has another spelling
    kInexact,   // it has the spelling, but the type cannot represent it
    kExact,
  };

  Fit fit = Fit::kMismatch;
  // As a SqlValue of an exact type, modulo 2^128, or the bits of a DOUBLE. Zero unless it is kExact.
  __int128 value = 0;

  bool operator==(const ParsedValue&) const = default;
};

// A spelling is a decimal separator or a date format. Thread-safe.
class ValueParser {
 public:
  ValueParser(const SqlType& type, const CsvFormat& format);

  // A FLOAT is parsed as a DOUBLE.
  const SqlType& GetType() const { return type_; }
  // Those that `format` permits, starting with DuckDB's own. None for VARCHAR and other types.
  size_t GetSpellingCount() const { return spellings_.size(); }
  CsvReading GetReading(size_t spelling) const;
  // What the spelling has, such as "a decimal comma", if another has the opposite. Otherwise empty.
  std::string GetConvention(size_t spelling) const;
  // `text` is trimmed and not empty.
  ParsedValue ParseValue(std::string_view text, size_t spelling) const;
  // Whether `text` has any of the spellings, or the type has none.
  bool HasSpelling(std::string_view text) const;
  // For an error message.
  std::string DescribeExpectedText() const;

 private:
  ParsedValue ParseNumber(std::string_view text, char decimal_separator) const;
  ParsedValue ScaleDigits(bool is_negative, std::string_view digits, int exponent) const;
  ParsedValue ApplySign(bool is_negative, unsigned __int128 magnitude) const;

  SqlType type_;
  std::vector<std::string> spellings_;
  unsigned __int128 max_positive_magnitude_ = 0;
  unsigned __int128 max_negative_magnitude_ = 0;
};

// The text that DuckDB's cast reads as the ParsedValue::value of the integer or DECIMAL `type`.
std::string FormatExactNumber(__int128 value, const SqlType& type);

// Throws UserError naming `option` if the strptime `format` is not empty and has an unsupported specifier.
void ValidateDateFormat(std::string_view option, const std::string& format, bool needs_year);
// Microseconds since 1970-01-01, if all of `text` has `format`. A time of day is optional after either.
std::optional<int64_t> ParseTimestamp(std::string_view text, std::string_view format);

}  // namespace tercet
