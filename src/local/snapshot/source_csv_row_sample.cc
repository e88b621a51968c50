#include "local/snapshot/source_csv_row_sample.h"

#include <algorithm>

#include "local/snapshot/source_csv_text.h"

namespace tercet {

CsvRowSample::CsvRowSample(CsvParser parser, std::string_view text) {
  constexpr size_t kMaxRowCount = 1000;
  // The length of `text` depends on the file's compression, and the sample must not.
  constexpr size_t kMaxSampleBytes = kMaxRecordBytes / 2;
  const bool is_truncated = text.size() > kMaxSampleBytes;
  text = text.substr(0, kMaxSampleBytes);
  try {
    for (size_t row_count = 0; row_count < kMaxRowCount && !text.empty();) {
      const CsvRecord& record = parser.ParseRecord(text);
      if (record.IsBlank() || (is_truncated && text.empty())) continue;
      ++row_count;
      first_values_.emplace(TrimSpaces(record.fields[0].text));
      for (size_t field = 0; field < record.fields.size(); ++field) {
        if (TrimSpaces(record.fields[field].text).empty()) empty_fields_.insert(field);
      }
    }
  } catch (const CsvSyntaxError&) {
    return;  // CsvReader reports it
  }
}

bool CsvRowSample::HasFirstValue(std::string_view text) const {
  return first_values_.contains(TrimSpaces(text));
}

bool CsvRowSample::MatchesFirstPattern(std::string_view text) const {
  return first_values_.empty() || std::ranges::count(first_values_, GetTextPattern(text), GetTextPattern) > 0;
}

size_t CsvRowSample::CountUnusualEmptyFields(const std::vector<CsvField>& fields) const {
  size_t field_count = 0;
  for (size_t field = 0; field < fields.size(); ++field)
    field_count += TrimSpaces(fields[field].text).empty() && !empty_fields_.contains(field) ? 1 : 0;
  return field_count;
}

}  // namespace tercet
