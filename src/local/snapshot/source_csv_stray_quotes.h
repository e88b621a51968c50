// Tells the rows that two stray quotes have merged from a quoted value of several lines, by comparing the
// enclosed values with the other values of their columns.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "local/snapshot/source_csv_parser.h"

namespace tercet {

class StrayQuoteDetector {
 public:
  // `is_typed_field` is by field, and is true for a number or a date.
  StrayQuoteDetector(std::string separator, std::vector<bool> is_typed_field);

  // For each record in order. `may_be_rows`: it has several lines, each of which can be a row.
  void AddRecord(const CsvRecord& record, bool may_be_rows);

  // The line of the first record that may be several rows, unless another record shows that the exporter
  // quotes line breaks or escapes quotes. Otherwise zero.
  uint64_t GetAmbiguousLine() const { return has_valid_quoting_ ? 0 : first_line_number_; }
  // Whether there is such a line, and each such record encloses values that continue their columns.
  bool HasMergedRows() const;

 private:
  using Row = std::vector<std::string>;

  std::vector<Row> SplitRows(const CsvRecord& record) const;
  bool HasRepeatedPattern(const std::vector<Row>& rows) const;
  void AddKey(std::string_view key);

  std::string separator_;
  std::vector<bool> is_typed_field_;
  uint64_t first_line_number_ = 0;
  bool has_valid_quoting_ = false;
  bool has_repeated_patterns_ = true;
  // A key is the first field of a record, or of an enclosed line.
  bool has_ascending_keys_ = true;
  bool ends_with_longer_key_ = false;  // which is enclosed, and which no later key bounds
  std::string previous_key_;
};

}  // namespace tercet
