#include "common/text_table.h"

#include <algorithm>
#include <format>

namespace tercet {
namespace {

size_t CountCodePoints(std::string_view text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xC0) != 0x80; });
}

}  // namespace

std::string EscapeControlCharacters(std::string_view text, std::string_view kept) {
  std::string escaped;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if ((byte < ' ' || byte == 0x7F) && kept.find(character) == std::string_view::npos) {
      escaped += std::format("\\x{:02x}", byte);
    } else {
      escaped += character;
    }
  }
  return escaped;
}

std::string FormatTextTable(TextTable table) {
  std::vector<std::vector<std::string>> lines(1);
  for (const TextTable::Column& column : table.columns) lines[0].push_back(column.heading);
  lines.insert(lines.end(), std::move_iterator(table.rows.begin()), std::move_iterator(table.rows.end()));
  std::vector<size_t> widths(table.columns.size());
  for (std::vector<std::string>& cells : lines) {
    for (size_t column = 0; column < widths.size(); ++column) {
      cells.at(column) = EscapeControlCharacters(cells.at(column));
      widths[column] = std::max(widths[column], CountCodePoints(cells[column]));
    }
  }
  std::vector<std::string>& rule = *lines.emplace(lines.begin() + 1);
  for (const size_t width : widths) rule.emplace_back(width, '-');

  std::string text;
  for (const std::vector<std::string>& cells : lines) {
    for (size_t column = 0; column < widths.size(); ++column) {
      const size_t padding = widths[column] - CountCodePoints(cells[column]);
      const size_t left_padding = table.columns[column].is_right_aligned ? padding : 0;
      text.append(left_padding, ' ').append(cells[column]).append(padding - left_padding + 2, ' ');
    }
    text.erase(text.find_last_not_of(' ') + 1).push_back('\n');
  }
  return text;
}

}  // namespace tercet
