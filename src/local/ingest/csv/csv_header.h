// Reads the lines of a CSV file above its first row.
#pragma once

#include <array>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "local/ingest/source_file.h"

namespace tercet {

inline constexpr std::array kUsualSeparators = {",", ";", "\t", "|"};

struct CsvHeader {
  std::vector<std::string> field_names;  // by NormalizeName; the table's if the file has no header
  // The header shows how the exporter writes every row.
  bool is_quoted = false;
  bool is_padded = false;
  std::vector<CsvExcerpt> title_lines;
  // The declared lines that directly precede the rows, so that no header confirms their number.
  std::vector<CsvExcerpt> subheader_lines;
};

// Trimmed, in lower case, and with underscores for spaces and line breaks.
std::string NormalizeName(std::string_view name);
std::vector<std::string> NormalizeNames(const CsvRecord& record);
// CsvLayout::column_fields of the columns that the normalized `names` has.
std::map<size_t, size_t> MatchColumns(const TableDefinition& table, const std::vector<std::string>& names);

// Removes those lines from `text`, and advances `line_number`, on which it starts. `text` has the rest of the
// file, or more than 3 * kMaxRecordBytes. Sets the separator, the field counts and `column_fields` of
// `file.csv_layout`.
//
// Throws CsvError if there is no header that names each column once, if the separator is ambiguous, or if an
// undeclared line above the header, or an undeclared separator at the end of the rows, has a second reading.
CsvHeader ReadCsvHeader(const TableDefinition& table, SourceFile& file, std::string_view& text,
                        uint64_t& line_number);

}  // namespace tercet
