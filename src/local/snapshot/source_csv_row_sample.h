// Describes the first rows of a CSV file, with which a line above its header is compared.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "local/snapshot/source_csv_parser.h"

namespace tercet {

class CsvRowSample {
 public:
  // `text` starts below the header. The sample ends before a malformed record.
  CsvRowSample(CsvParser parser, std::string_view text);

  bool IsEmpty() const { return first_values_.empty(); }
  // Whether some row's first field equals `text`, apart from surrounding spaces.
  bool HasFirstValue(std::string_view text) const;
  // Whether the sample is empty, or some row's first field has the GetTextPattern of `text`.
  bool MatchesFirstPattern(std::string_view text) const;
  // The number of `fields` that are empty, although no row leaves them empty.
  size_t CountUnusualEmptyFields(const std::vector<CsvField>& fields) const;

 private:
  std::set<std::string, std::less<>> first_values_;
  std::set<size_t> empty_fields_;  // the indexes of those that some row leaves empty
};

}  // namespace tercet
