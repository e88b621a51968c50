#include "local/snapshot/source_csv_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tercet {
namespace {

constexpr std::string_view kUnterminatedCause = "has a quote that is not closed, or is longer than 2 MB";

uint64_t CountLineBreaks(std::string_view text) {
  uint64_t count = 0;
  for (char previous = '\0'; const char character : text) {
    count += character == '\r' || (character == '\n' && previous != '\r') ? 1 : 0;
    previous = character;
  }
  return count;
}

}  // namespace

bool CsvRecord::IsBlank() const {
  return fields.size() == 1 && !fields[0].is_quoted &&
         fields[0].text.find_first_not_of(" \t") == std::string_view::npos;
}

std::string CsvRecord::JoinFields(const std::string& separator) const {
  std::string text;
  for (const CsvField& field : fields) text.append(field.text).append(separator);
  text.resize(text.size() - separator.size());
  std::ranges::replace(text, '\r', '\n');
  return text;
}

CsvParser::CsvParser(std::string path, std::string separator, bool has_backslash_escapes,
                     uint64_t line_number)
    : path_(std::move(path)),
      separator_(std::move(separator)),
      has_backslash_escapes_(has_backslash_escapes),
      next_line_number_(line_number) {}

const CsvRecord& CsvParser::ParseRecord(std::string_view& text) {
  const std::string_view window = text.substr(0, kMaxRecordBytes);
  std::string_view rest = window;
  record_.line_number = next_line_number_;
  record_.has_byte_order_mark = rest.starts_with(kByteOrderMark);
  record_.fields.clear();
  unescaped_texts_.clear();
  while (rest.starts_with(kByteOrderMark)) rest.remove_prefix(kByteOrderMark.size());
  record_.fields.push_back(ParseField(rest));
  while (rest.starts_with(separator_)) {
    rest.remove_prefix(separator_.size());
    record_.fields.push_back(ParseField(rest));
  }
  if (rest.empty() && window.size() < text.size()) FailRecord(kUnterminatedCause);
  text.remove_prefix(window.size() - rest.size());
  SkipLineBreak(text);
  ++next_line_number_;
  return record_;
}

bool CsvParser::IsAtFieldEnd(std::string_view text) const {
  return text.empty() || text[0] == '\n' || text[0] == '\r' ||
         (text[0] == separator_[0] && text.starts_with(separator_));
}

void CsvParser::SkipPadding(std::string_view& text) const {
  while (text.starts_with(' ') && !IsAtFieldEnd(text)) text.remove_prefix(1);
}

CsvField CsvParser::ParseField(std::string_view& text) {
  const std::string_view start = text;
  SkipPadding(text);
  if (!text.starts_with('"')) {
    while (!IsAtFieldEnd(text)) text.remove_prefix(1);
    return {start.substr(0, start.size() - text.size()), false};
  }
  text.remove_prefix(1);
  const std::string_view value = ParseQuotedText(text);
  next_line_number_ += CountLineBreaks(value);
  SkipPadding(text);
  if (!IsAtFieldEnd(text)) {
    FailRecord(fmt::format("has a misplaced quote in field {}; write a quote inside a quoted field as {}",
                           record_.fields.size() + 1, has_backslash_escapes_ ? R"(\")" : R"("")"));
  }
  return {value, true};
}

// Removes the text up to the closing quote, and that quote.
std::string_view CsvParser::ParseQuotedText(std::string_view& text) {
  const char escape = has_backslash_escapes_ ? '\\' : '"';
  std::string* unescaped = nullptr;
  while (true) {
    const size_t index =
        std::ranges::find_if(text, [&](char character) { return character == '"' || character == escape; }) -
        text.begin();
    if (index == text.size()) FailRecord(kUnterminatedCause);
    const std::string_view part = text.substr(0, index);
    const char special = text[index];
    text.remove_prefix(index + 1);
    const bool is_escape = special == escape && (text.starts_with('"') || text.starts_with(escape));
    if (special == '"' && !is_escape) return unescaped == nullptr ? part : unescaped->append(part);
    if (unescaped == nullptr) unescaped = &unescaped_texts_.emplace_back();
    unescaped->append(part).push_back(is_escape ? text[0] : special);
    if (is_escape) {
      has_escaped_backslash_ |= text[0] == '\\';
      text.remove_prefix(1);
    } else if (literal_backslash_line_ == 0) {
      literal_backslash_line_ = record_.line_number;
    }
  }
}

void CsvParser::FailRecord(std::string_view cause) const {
  throw CsvSyntaxError(fmt::format("{}: line {} {}", path_, record_.line_number, cause), record_.line_number);
}

bool SkipLineBreak(std::string_view& text) {
  const size_t size = text.size();
  if (text.starts_with('\r')) text.remove_prefix(1);
  if (text.starts_with('\n')) text.remove_prefix(1);
  return text.size() < size;
}

}  // namespace tercet
