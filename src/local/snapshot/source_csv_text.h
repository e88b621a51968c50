// The text of a CSV file, before it is parsed. Both functions use constant memory, and throw UserError naming
// the file if it is corrupt, is not in the stated encoding, or has a NUL character.
#pragma once

#include <filesystem>
#include <optional>

#include "local/snapshot/source_file.h"

namespace tercet {

// Replaces a separator of several bytes, before which DuckDB 1.5.1 truncates a value that spans two buffers.
inline constexpr char kUnitSeparator = '\x1F';

struct CsvTextProperties {
  // It is not UTF-8, or has a byte-order mark, several kinds of line ending, a separator of several bytes, or
  // carriage returns and a blank line beyond its first megabytes. DuckDB misreads some such files.
  bool needs_normalization = false;
  bool has_backslash_quote = false;
  // It has a quoted line break or such a blank line, on which DuckDB's parallel reader may fail.
  bool needs_sequential_reader = false;
  bool has_line_of_spaces = false;
  // Of the first record that has an unclosed quote, or is too long.
  std::optional<uint64_t> unterminated_line;
};

CsvTextProperties ScanCsvText(const SourceFile& file);

// Writes the text to `target` as UTF-8 without a byte-order mark. Line endings outside quotes become line
// feeds, and separators of several bytes kUnitSeparator.
void WriteNormalizedCsv(const SourceFile& file, const std::filesystem::path& target);

}  // namespace tercet
