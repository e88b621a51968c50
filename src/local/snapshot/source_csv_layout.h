// Finds the separator and the header of a CSV file by a table's column names.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "local/snapshot/source_csv_parser.h"
#include "local/snapshot/source_file.h"
#include "local/task_database.h"

namespace tercet {

// The text that FindCsvLayout needs: a title, and a header of any permitted length.
inline constexpr size_t kLayoutTextBytes = 2 * kMaxRecordBytes + 2;

struct CsvLayout {
  std::string separator;
  std::vector<std::string> field_names;  // by NormalizeName
  // By column of the table, except those that partition values supply: its index in `field_names`.
  std::map<size_t, size_t> column_fields;
  // The header shows how the exporter writes every row.
  bool is_header_quoted = false;
  bool is_header_padded = false;
  bool has_byte_order_mark = false;  // at the start of the file
  uint64_t first_data_line_number = 1;
  std::string title_warning;  // about a skipped line that is also a valid row; empty if there is none
};

// Trimmed, in lower case, and with underscores for spaces and line breaks.
std::string NormalizeName(std::string_view name);

// Removes the title and the header from `text`, which starts on line `line_number`, and has kLayoutTextBytes
// or the whole file. Throws UserError if no line near its start names every column of `table` exactly once,
// if a line above that one looks like a row, or if the separator is ambiguous.
CsvLayout FindCsvLayout(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                        std::string_view& text, uint64_t line_number);

CsvParser MakeCsvParser(const SourceFile& file, const std::string& separator, uint64_t line_number);

}  // namespace tercet
