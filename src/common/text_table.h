// Aligned columns for a terminal.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tercet {

struct TextTable {
  struct Column {
    std::string heading;
    bool is_right_aligned = false;
  };

  std::vector<Column> columns;
  std::vector<std::vector<std::string>> rows;  // each parallel to `columns`
};

// A line of headings, a rule, and one line per row. Cells pass through EscapeControlCharacters.
std::string FormatTextTable(TextTable table);

// Replaces control characters, apart from those in `kept`, by escapes such as "\x1b", so that text from
// another organization cannot control the terminal. Covers C1 and bidirectional controls, and malformed
// UTF-8. JSON text stays valid, and keeps its meaning.
std::string EscapeControlCharacters(std::string_view text, std::string_view kept = "");
// Also replaces the characters outside ASCII that print as a blank or as nothing.
std::string EscapeInvisibleCharacters(std::string_view text, std::string_view kept = "");
// Replaces all characters but printable ASCII.
std::string EscapeNonAsciiCharacters(std::string_view text);

}  // namespace tercet
