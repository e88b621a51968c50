// What an owner may state about its CSV files: the options of `tercet snapshot add` (docs/snapshots.md).
#pragma once

#include <string>

namespace tercet {

// An empty field is inferred from each file, and an ambiguous file is then refused. Parquet files ignore it.
struct CsvFormat {
  std::string separator;          // of fields
  std::string decimal_separator;  // "." or ","
  std::string date_format;        // a format of DuckDB's strptime; a time of day may follow it
  std::string null_text;          // an unquoted field that stands for NULL, besides the empty one
  std::string encoding;           // "utf-8" (the default), "utf-16" or "latin-1"
  std::string empty_rows;         // "skip" or "keep": what a row of only separators means
  std::string quoted_empty;       // "null" or "text": what `""` means in a VARCHAR column
  bool trims_spaces = false;      // around VARCHAR values
};

}  // namespace tercet
