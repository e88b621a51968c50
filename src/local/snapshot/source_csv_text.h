// The text of a CSV file, before it is parsed. Both functions use constant memory, and throw UserError naming
// the file if it is corrupt, is not in the stated encoding, or has a NUL character.
#pragma once

#include <filesystem>
#include <optional>

#include "local/snapshot/source_file.h"

namespace tercet {

struct CsvTextProperties {
  // It is not UTF-8, has a byte-order mark, or has several kinds of line ending. DuckDB misreads some such
  // files.
  bool needs_normalization = false;
  bool has_backslash_quote = false;
  bool has_quoted_line_break = false;
  bool has_line_of_spaces = false;
  // Of the first record that has an unclosed quote, or is too long.
  std::optional<uint64_t> unterminated_line;
};

CsvTextProperties ScanCsvText(const SourceFile& file);

// Writes the text to `target` as UTF-8 without a byte-order mark. Line endings outside quotes become line
// feeds.
void WriteNormalizedCsv(const SourceFile& file, const std::filesystem::path& target);

}  // namespace tercet
