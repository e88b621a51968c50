#include "local/ingest/csv/csv_columns.h"

#include <fmt/format.h>

#include <algorithm>

#include "local/ingest/csv/csv_text.h"

namespace tercet {
namespace {

bool HasSequences(const CsvLayout& layout) { return layout.dialect.escape == CsvDialect::Escape::kSequences; }

}  // namespace

CsvColumns::CsvColumns(const TableDefinition& table, const CsvFormat& format, const CsvLayout& layout)
    : format_(format),
      layout_(layout),
      has_special_texts_(format.null_text || format.text_formulas == "unwrap" || HasSequences(layout)) {
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const ColumnDefinition& definition = table.columns[index];
    CsvColumn column{.definition = definition,
                     .is_string = definition.type == kVarcharType || definition.type.name == "BLOB",
                     .parser = ValueParser(definition.type, format)};
    if (layout.column_fields.contains(index)) {
      column.field = layout.column_fields.at(index);
      const bool is_owner = table.owner_column && table.owner_column->column == index;
      // A declared exporter may write the empty string as it writes NULL.
      const bool may_be_empty_text = column.is_string && (format.null_text || !format.escape.empty());
      may_all_be_null_ &= (definition.is_nullable || may_be_empty_text) && !is_owner;
      may_all_be_blank_ &= definition.is_nullable || column.is_string;
    } else if (layout.partition_texts.contains(index)) {
      const std::string_view text = layout.partition_texts.at(index);
      if (column.is_string || !TrimSpaces(text).empty())
        column.partition_text = column.is_string ? text : TrimSpaces(text);
      // Exporters name a partition's directory in DuckDB's spelling, whatever the format of its files.
      const ValueParser plain_parser(definition.type, {.decimal_separator = ".", .date_format = "%Y-%m-%d"});
      if (column.partition_text && text.find(',') == std::string_view::npos &&
          plain_parser.HasSpelling(*column.partition_text))
        column.parser = plain_parser;
    }
    columns_.push_back(std::move(column));
  }
}

bool CsvColumns::IsRow(const CsvRecord& record) const {
  if (!record.is_plain_ascii) CheckCharacters(record.text, record.line_number, format_);
  const std::span fields = record.fields;
  const size_t field_count = layout_.field_count + layout_.surplus_field_count;
  // In a file of one field, a blank line is an empty row.
  if (fields.size() == 1 && !fields[0].is_quoted && (field_count > 1 || record.text == kByteOrderMark) &&
      fields[0].text.find_first_not_of(" \t") == std::string_view::npos)
    return false;
  if (std::ranges::all_of(fields, [&](const CsvField& field) { return IsEmptyField(field); })) {
    // An exporter that writes NULL as \N writes no empty rows.
    const bool is_declared = !format_.empty_rows.empty() || HasSequences(layout_);
    if (format_.empty_rows == "skip" || (!is_declared && !may_all_be_null_)) return false;
    if (!is_declared) {
      throw CsvError(record.line_number,
                     ": the empty row is ambiguous, because every column may be NULL or an empty text",
                     {{"it is no row", {{"empty-rows", "skip"}}}, {"it is a row", {{"empty-rows", "keep"}}}});
    }
  }
  if (fields.size() != field_count || !std::ranges::all_of(fields.subspan(layout_.field_count), IsBlankField))
    FailFieldCount(record);
  return true;
}

// Some exporters quote or pad the fields of an empty row. Such a row is data only if it can be valid.
bool CsvColumns::IsEmptyField(const CsvField& field) const {
  if (!may_all_be_blank_) return IsBlankField(field);
  return field.text.empty() &&
         (field.is_quoted ? format_.quoted_empty == "null" : format_.unquoted_empty != "text");
}

void CsvColumns::FailFieldCount(const CsvRecord& record) const {
  const size_t count = record.fields.size();
  std::vector<CsvReading> readings;
  if (format_.escape.empty() && record.text.find('\\') != std::string_view::npos)
    readings.push_back({"a backslash escapes a separator or a line break", {{"escape", "sequences"}}});
  const std::string cause =
      fmt::format(" has {} field{} separated by {:?}, but the {} has {}{}", count, count == 1 ? "" : "s",
                  layout_.dialect.separator, format_.has_no_header ? "table" : "header", layout_.field_count,
                  layout_.surplus_field_count > 0 ? ", and rows end with a separator" : "");
  throw CsvSyntaxError(record.line_number,
                       cause + "; quote each value that contains the separator or a line break", readings);
}

std::optional<std::string_view> CsvColumns::DecodeField(const CsvField& field,
                                                        const CsvColumn& column) const {
  const bool keeps_spaces = column.is_string && !format_.trims_spaces.value_or(false);
  const std::string_view text = keeps_spaces ? field.text : TrimSpaces(field.text);
  if (text.empty()) {
    const std::string& meaning = field.is_quoted ? format_.quoted_empty : format_.unquoted_empty;
    const bool is_text = meaning.empty() ? (field.is_quoted && field.text.empty()) || HasSequences(layout_)
                                         : meaning == "text";
    return is_text && column.is_string ? std::optional(text) : std::nullopt;
  }
  if (text == format_.null_text || field.text == format_.null_text ||
      (HasSequences(layout_) && text == "\\N")) {
    // An exporter that quotes NULL also quotes its text, which is unambiguous if it is no value of the type.
    const std::string& type_name = column.definition.type.name;
    const bool is_value = column.parser.HasSpelling(text) && type_name != "UUID" && type_name != "TIME";
    if (!field.is_quoted || (format_.quoted_empty == "null" && !is_value)) return std::nullopt;
  }
  return IsTextFormula(text) && format_.text_formulas == "unwrap"
             ? DecodeField({text.substr(2, text.size() - 3), true}, column)
             : text;
}

ValueCounts CsvColumns::CountValues(std::span<const CsvField> fields) const {
  ValueCounts counts;
  for (const CsvColumn& column : columns_) {
    if (!column.field || *column.field >= fields.size()) continue;
    if (const std::optional<std::string_view> text = GetText(fields, column); !text) {
      counts.invalid_count += column.definition.is_nullable ? 0 : 1;
    } else if (column.parser.GetSpellingCount() > 0) {
      ++(column.parser.HasSpelling(*text) ? counts.valid_count : counts.invalid_count);
    }
  }
  return counts;
}

bool CsvColumns::MayBeRow(std::span<const CsvField> fields) const {
  return fields.size() == layout_.field_count + layout_.surplus_field_count &&
         CountValues(fields).invalid_count == 0;
}

bool IsBlankField(const CsvField& field) { return TrimSpaces(field.text).empty(); }

bool IsTextFormula(std::string_view text) {
  return text.starts_with("=\"") && text.find('"', 2) == text.size() - 1;
}

}  // namespace tercet
