// Maps the fields of CSV records to the columns of a table.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/federation.h"
#include "local/ingest/csv/csv_layout.h"
#include "local/ingest/csv/csv_values.h"

namespace tercet {

struct CsvColumn {
  const ColumnDefinition& definition;
  std::optional<size_t> field;                     // std::nullopt if the column has `partition_text`
  std::optional<std::string_view> partition_text;  // std::nullopt for NULL
  bool is_string = false;                          // a VARCHAR or a BLOB
  ValueParser parser;
};

// Of the values that can be invalid: numbers, dates, BOOLEANs, and NULLs in a NOT NULL column.
struct ValueCounts {
  size_t valid_count = 0;
  size_t invalid_count = 0;
};

// Thread-safe. The arguments of the constructor must outlive it.
class CsvColumns {
 public:
  CsvColumns(const TableDefinition& table, const CsvFormat& format, const CsvLayout& layout);

  const CsvFormat& GetFormat() const { return format_; }
  const CsvLayout& GetLayout() const { return layout_; }
  const std::vector<CsvColumn>& GetColumns() const { return columns_; }

  CsvRecord ParseLine(const CsvExcerpt& line) const { return TryParseRecord(layout_.dialect, line.text); }
  // False for a blank line or an empty row that is skipped. Throws CsvError if `record` is malformed.
  bool IsRow(const CsvRecord& record) const;

  // The text of the value of `column`, or std::nullopt for NULL.
  std::optional<std::string_view> GetText(std::span<const CsvField> fields, const CsvColumn& column) const {
    if (!column.field) return column.partition_text;
    const std::string_view text = fields[*column.field].text;
    const auto is_graphic = [](signed char character) { return character > ' '; };
    if (!text.empty() && is_graphic(text.front()) && is_graphic(text.back()) && !has_special_texts_)
      return text;
    return DecodeField(fields[*column.field], column);
  }

  // Disregards ranges and scales, and the columns that `fields` lacks.
  ValueCounts CountValues(std::span<const CsvField> fields) const;
  // Whether there are as many `fields` as in a row, and none is invalid.
  bool MayBeRow(std::span<const CsvField> fields) const;

 private:
  std::optional<std::string_view> DecodeField(const CsvField& field, const CsvColumn& column) const;
  bool IsEmptyField(const CsvField& field) const;
  [[noreturn]] void FailFieldCount(const CsvRecord& record) const;

  const CsvFormat& format_;
  const CsvLayout& layout_;
  std::vector<CsvColumn> columns_;
  bool has_special_texts_;       // a text without spaces may stand for NULL or for another text
  bool may_all_be_null_ = true;  // or an empty text, in the columns that have a field
  bool may_all_be_blank_ = true;
};

bool IsBlankField(const CsvField& field);
// Such as ="007", by which an export keeps a spreadsheet from dropping leading zeros.
bool IsTextFormula(std::string_view text);

}  // namespace tercet
