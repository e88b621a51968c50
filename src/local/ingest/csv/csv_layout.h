// The one reading of a CSV file that its inspection has established, and by which tasks read it.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "local/ingest/csv/csv_parser.h"

namespace tercet {

// A record boundary at which a task can start.
struct CsvPosition {
  uint64_t row_index = 0;    // of the next row
  uint64_t byte_offset = 0;  // in the text of ReadCsvText
  uint64_t line_number = 1;
};

struct CsvLayout {
  CsvDialect dialect;
  size_t field_count = 0;          // of the header
  size_t surplus_field_count = 0;  // the empty fields that follow those in each row
  // Both are by column of the table. A column that is in neither is a partition of NULLs.
  std::map<size_t, size_t> column_fields;
  std::map<size_t, std::string> partition_texts;
  std::vector<size_t> spellings;       // by column, for ValueParser
  std::vector<CsvPosition> positions;  // ascending, from the first row on
  // For CheckSharedSpellings. By column, the ValueParser::GetConvention that its values have settled.
  std::map<size_t, std::string> conventions;
  bool may_have_decimal_commas = false;
  bool assumes_decimal_point = false;  // in a number that could also have a separator of thousands
};

}  // namespace tercet
