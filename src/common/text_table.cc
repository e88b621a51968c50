#include "common/text_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace tercet {
namespace {

size_t CountCodePoints(std::string_view text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xC0) != 0x80; });
}

// The length of the UTF-8 sequence with which `text` starts, and its code point; 0 if it is malformed.
std::pair<size_t, char32_t> DecodeCodePoint(std::string_view text) {
  const auto lead = static_cast<unsigned char>(text[0]);
  if (lead < 0x80) return {1, lead};
  const auto length = static_cast<size_t>(std::countl_one(lead));
  if (lead < 0xC2 || length > 4 || length > text.size()) return {0, 0};
  char32_t code_point = lead & (0x7FU >> length);
  for (const unsigned char byte : text.substr(1, length - 1)) {
    if ((byte & 0xC0) != 0x80) return {0, 0};
    code_point = code_point << 6 | (byte & 0x3FU);
  }
  return {length, code_point};
}

// C0 and C1 controls, line and paragraph separators, and the characters with the property Bidi_Control.
bool IsControl(char32_t code_point) {
  const auto is_in = [&](char32_t first, char32_t last) { return code_point >= first && code_point <= last; };
  return code_point < ' ' || is_in(0x7F, 0x9F) || code_point == 0x61C || is_in(0x200E, 0x200F) ||
         is_in(0x2028, 0x202E) || is_in(0x2066, 0x2069);
}

// Those with the property White_Space or Default_Ignorable_Code_Point, and symbols whose glyph is blank.
bool IsInvisible(char32_t code_point) {
  constexpr auto kRanges = std::to_array<std::pair<char32_t, char32_t>>(
      {{0xA0, 0xA0},       {0xAD, 0xAD},      {0x34F, 0x34F},   {0x115F, 0x1160},   {0x1680, 0x1680},
       {0x17B4, 0x17B5},   {0x180B, 0x180F},  {0x2000, 0x200F}, {0x202F, 0x202F},   {0x205F, 0x206F},
       {0x2800, 0x2800},   {0x3000, 0x3000},  {0x303F, 0x303F}, {0x3164, 0x3164},   {0xFE00, 0xFE0F},
       {0xFEFF, 0xFEFF},   {0xFFA0, 0xFFA0},  {0xFFF0, 0xFFFC}, {0x1BCA0, 0x1BCA3}, {0x1D159, 0x1D159},
       {0x1D173, 0x1D17A}, {0xE0000, 0xE0FFF}});
  return IsControl(code_point) || std::ranges::any_of(kRanges, [&](const auto& range) {
           return code_point >= range.first && code_point <= range.second;
         });
}

template <typename Predicate>
std::string EscapeCharacters(std::string_view text, std::string_view kept, const Predicate& is_escaped) {
  std::string escaped;
  while (!text.empty()) {
    const auto [length, code_point] = DecodeCodePoint(text);
    if (length > 0 && (!is_escaped(code_point) || kept.find(text[0]) != std::string_view::npos)) {
      escaped += text.substr(0, length);
    } else if (code_point > 0xFFFF) {
      escaped += fmt::format("\\U{:08x}", static_cast<uint32_t>(code_point));
    } else if (code_point >= 0x7F) {
      escaped += fmt::format("\\u{:04x}", static_cast<uint32_t>(code_point));
    } else {
      escaped += fmt::format("\\x{:02x}", static_cast<unsigned char>(text[0]));
    }
    text.remove_prefix(std::max<size_t>(length, 1));
  }
  return escaped;
}

}  // namespace

std::string EscapeControlCharacters(std::string_view text, std::string_view kept) {
  return EscapeCharacters(text, kept, IsControl);
}

std::string EscapeInvisibleCharacters(std::string_view text, std::string_view kept) {
  return EscapeCharacters(text, kept, IsInvisible);
}

std::string EscapeNonAsciiCharacters(std::string_view text) {
  return EscapeCharacters(text, "",
                          [](char32_t code_point) { return code_point < ' ' || code_point >= 0x7F; });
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
