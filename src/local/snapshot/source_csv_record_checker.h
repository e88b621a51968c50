// Checks that the records below the header of a CSV file have its fields, and that none is another header.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "local/snapshot/source_csv_layout.h"
#include "local/snapshot/source_csv_stray_quotes.h"

namespace tercet {

// An unquoted separator inside a value shifts the later fields. So a surplus field is accepted only from an
// exporter that ends every record with a separator.
//
// The arguments of the constructor must outlive the checker. Methods throw UserError naming the line.
class CsvRecordChecker {
 public:
  CsvRecordChecker(const TableDefinition& table, const SourceFile& file, const CsvLayout& layout);

  void CheckRecord(const CsvRecord& record);
  // After the last record.
  void CheckSurplusFields() const;
  void CheckQuoting() const;
  std::vector<std::string> ListWarnings() const;

 private:
  void CheckByteOrderMark(const CsvRecord& record);
  bool MayEndWithEmptyValue() const;
  bool IsHeader(const CsvRecord& record) const;
  bool MayBeSeveralRows(const CsvRecord& record, int min_row_count) const;
  bool EnclosesTypedValues(const CsvRecord& record) const;
  bool RequiresQuotes(const CsvField& field) const;
  bool IsSeparatorCommonInText() const;
  bool MayBeUnquotedRow(std::string_view line) const;
  bool MayHaveSplitValue(const CsvRecord& record, bool ignores_codes) const;
  bool MayEndWithHouseNumber(const CsvRecord& record) const;
  bool MayBeSplitNumber(const CsvRecord& record, size_t field) const;
  bool MayBeSplitText(const CsvRecord& record, size_t field) const;
  bool IsTextField(size_t field) const;
  [[noreturn]] void FailFieldCount(uint64_t line_number, size_t field_count,
                                   std::string_view message_suffix = {}) const;
  [[noreturn]] void FailStrayQuote(uint64_t line_number) const;

  const SourceFile& file_;
  const CsvLayout& layout_;
  std::vector<const ColumnDefinition*> field_columns_;  // by field; null for one that the table lacks
  std::set<std::string> field_names_;
  StrayQuoteDetector stray_quotes_;
  uint64_t byte_order_mark_line_ = 0;  // of the first text from which a mark was removed
  uint64_t ambiguous_quote_line_ = 0;  // of the first record that MayBeSeveralRows
  uint64_t quoted_record_count_ = 0;   // until `uses_quotes_` is set
  bool uses_quotes_ = layout_.is_header_quoted || !file_.csv_format.escape.empty();
  uint64_t record_count_ = 0;
  uint64_t first_line_number_ = 0;
  size_t first_field_count_ = 0;
  bool has_unsplit_record_ = false;      // among those with surplus fields
  bool has_only_split_codes_ = true;     // in each of them, only a code can start a split value
  bool has_only_house_numbers_ = true;   // each of them MayEndWithHouseNumber
  bool has_null_surplus_field_ = false;  // the first of some record is empty and unquoted
};

}  // namespace tercet
