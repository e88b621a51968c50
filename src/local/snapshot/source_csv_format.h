// What an owner may state about its CSV files: the options of `tercet snapshot add` (docs/snapshots.md).
#pragma once

#include <cstdint>
#include <string>

namespace tercet {

// An empty field is inferred from each file, and an ambiguous file is then refused. Parquet files ignore it.
struct CsvFormat {
  std::string separator;          // of fields
  std::string decimal_separator;  // "." or ","
  std::string date_format;        // a format of DuckDB's strptime; a time of day may follow it
  std::string null_text;          // an unquoted field that stands for NULL, besides the empty one
  std::string encoding;           // a name that iconv knows, in lower case; the default is "utf-8"
  std::string empty_rows;         // "skip" or "keep": what a row of only separators means
  std::string quoted_empty;       // "null" or "text": what `""` means in a VARCHAR column
  bool trims_spaces = false;      // around VARCHAR values
  std::string timestamp_format;   // like date_format, for TIMESTAMP columns only
  std::string escape;             // before a quote inside quotes: a quote or a backslash
  std::string total_row;          // "skip" or "keep": what to do with a row that looks like a total
  bool has_no_header = false;     // the fields are the table's columns, in order
  uint64_t title_line_count = 0;  // of the first lines, which are no rows if the header is below them
};

}  // namespace tercet
