// The ways in which CSV files spell the values of a SQL type, as SQL expressions.
// DuckDB's casts alone would round surplus digits, drop a time zone, and read 01/02/03 as the year 1.
#pragma once

#include <string>
#include <vector>

#include "common/sql_type.h"
#include "local/snapshot/source_csv_format.h"

namespace tercet {

struct Spelling {
  std::string option;          // of `snapshot add`, which selects this spelling
  std::string canonical_text;  // SQL: the value in DuckDB's spelling, or NULL if it has another spelling
};

// Throws UserError naming the option whose value is invalid.
void ValidateCsvFormat(const CsvFormat& format);

// The spellings that `format` permits for the SQL `text`. At least one; the first is the most likely.
std::vector<Spelling> ListSpellings(const std::string& text, const SqlType& type, const CsvFormat& format);

// SQL that is TRUE if a plain cast of the non-NULL `text` is exact and no other spelling is plausible.
// `separator` is the file's field separator: a semicolon makes a decimal comma plausible.
std::string FormatPlainCheck(const std::string& text, const SqlType& type, const CsvFormat& format,
                             const std::string& separator);

// SQL that is TRUE if the non-NULL `canonical_text` converts to `type` without loss.
std::string FormatExactnessCheck(const std::string& canonical_text, const SqlType& type);

// SQL for the value of `canonical_text`, which must pass FormatExactnessCheck, as `type`.
std::string FormatTextCast(const std::string& canonical_text, const SqlType& type);

// For an error message: what a value of `type` must look like, and the option that accepts other spellings.
std::string DescribeExpectedSpelling(const SqlType& type, const CsvFormat& format);

}  // namespace tercet
