#include "local/snapshot/source_csv_stray_quotes.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "local/snapshot/source_csv_text.h"

namespace tercet {

StrayQuoteDetector::StrayQuoteDetector(std::string separator, std::vector<bool> is_typed_field)
    : separator_(std::move(separator)), is_typed_field_(std::move(is_typed_field)) {}

void StrayQuoteDetector::AddRecord(const CsvRecord& record, bool may_be_rows) {
  if (has_valid_quoting_) return;
  has_valid_quoting_ = std::ranges::any_of(record.fields, [&](const CsvField& field) {
    return field.is_quoted &&
           field.text.find_first_of(may_be_rows ? "\"" : "\"\r\n") != std::string_view::npos;
  });
  if (!may_be_rows) return AddKey(TrimSpaces(record.fields[0].text));
  if (first_line_number_ == 0) first_line_number_ = record.line_number;
  const std::vector<Row> rows = SplitRows(record);
  has_repeated_patterns_ = has_repeated_patterns_ && HasRepeatedPattern(rows);
  for (const Row& row : rows) AddKey(row[0]);
  ends_with_longer_key_ = rows.back()[0].size() > rows.front()[0].size();
}

bool StrayQuoteDetector::HasMergedRows() const {
  return GetAmbiguousLine() != 0 &&
         (has_repeated_patterns_ || (has_ascending_keys_ && !ends_with_longer_key_));
}

std::vector<StrayQuoteDetector::Row> StrayQuoteDetector::SplitRows(const CsvRecord& record) const {
  const std::string text = record.JoinFields(separator_);
  std::vector<Row> rows;
  for (const auto line : std::views::split(text, '\n')) {
    if (line.empty()) continue;
    Row& row = rows.emplace_back();
    for (const auto field : std::views::split(line, separator_))
      row.emplace_back(TrimSpaces({field.begin(), field.end()}));
    row.resize(is_typed_field_.size());
  }
  return rows;
}

// Whether all `rows` have a date or a fraction of one pattern in some column. An address has only integers.
bool StrayQuoteDetector::HasRepeatedPattern(const std::vector<Row>& rows) const {
  for (size_t field = 0; field < is_typed_field_.size(); ++field) {
    const auto get_pattern = [&](const Row& row) {
      return GetTextPattern(std::string_view(row[field]).substr(row[field].starts_with('-') ? 1 : 0));
    };
    const std::string pattern = get_pattern(rows[0]);
    if (is_typed_field_[field] && std::ranges::count(pattern, '9') > 1 &&
        std::ranges::count(rows, pattern, get_pattern) == std::ssize(rows))
      return true;
  }
  return false;
}

// A shorter key precedes a longer one, as 9 precedes 10.
void StrayQuoteDetector::AddKey(std::string_view key) {
  ends_with_longer_key_ = false;
  if (!has_ascending_keys_) return;
  has_ascending_keys_ =
      key.find_first_of("0123456789") != std::string_view::npos &&
      (key.size() == previous_key_.size() ? key > previous_key_ : key.size() > previous_key_.size());
  previous_key_ = key;
}

}  // namespace tercet
