#include "local/snapshot/source_csv_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <ranges>

#include "common/ascii.h"
#include "common/error.h"
#include "local/columnar/parquet_writer.h"
#include "local/snapshot/segment_store.h"
#include "local/snapshot/source_csv_record_checker.h"
#include "local/snapshot/source_csv_text.h"
#include "local/snapshot/source_paths.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxRowGroupRows = 122'880;
constexpr size_t kMaxRowGroupBytes = 16 << 20;

// Whether a row of only separators is skipped. Otherwise it is a row of NULLs.
bool SkipsEmptyRows(const TableDefinition& table, const CsvFormat& format, const CsvLayout& layout) {
  if (!format.empty_rows.empty()) return format.empty_rows == "skip";
  return std::ranges::any_of(std::views::keys(layout.column_fields), [&](size_t column) {
    return !table.columns[column].is_nullable || (table.owner_column && table.owner_column->column == column);
  });
}

bool StartsWithLetter(std::string_view text) {
  return !text.empty() && ConvertLetterToLowerCase(text[0]) >= 'a' &&
         ConvertLetterToLowerCase(text[0]) <= 'z';
}

// The fields of the table's columns, then the other labels and the line number.
std::vector<NamedColumn> ListRowColumns(const CsvLayout& layout) {
  std::vector<NamedColumn> columns;
  columns.reserve(layout.column_fields.size() + 2);
  for (const auto& [column, field] : layout.column_fields)
    columns.push_back({GetPositionalName(column), kVarcharType});
  columns.push_back({"other_labels", kVarcharType});
  columns.push_back({"line_number", kBigintType});
  return columns;
}

// Turns the records below the header into the rows of the temporary file.
class RowWriter {
 public:
  RowWriter(const TableDefinition& table, const SourceFile& file, const CsvLayout& layout,
            const std::filesystem::path& path, SegmentChecksum& checksum)
      : table_(table),
        file_(file),
        format_(file.csv_format),
        layout_(layout),
        checker_(table, file, layout),
        writer_(path, ListRowColumns(layout), /*compresses_strings=*/true,
                [&checksum](std::string_view bytes) { checksum.AddBytes(bytes); }),
        is_ignored_(layout.field_names.size(), true),
        skips_empty_rows_(SkipsEmptyRows(table, format_, layout)),
        can_be_blank_(std::ranges::all_of(std::views::keys(layout.column_fields), [&](size_t column) {
          return table.columns[column].is_nullable || table.columns[column].type.kind == TypeKind::kVarchar;
        })) {
    for (const auto& [column, field] : layout.column_fields) is_ignored_[field] = false;
    StartRowGroup();
  }

  void WriteRecord(const CsvRecord& record) {
    // In a file of one field, a blank line is an empty row.
    if (layout_.field_names.size() > 1 && record.IsBlank()) return;
    const bool is_empty =
        std::ranges::all_of(record.fields, [&](const CsvField& field) { return IsEmpty(field); });
    if (is_empty && skips_empty_rows_) return;
    if (is_empty && format_.empty_rows.empty()) {
      throw UserError(fmt::format(
          "{}: line {}: the empty row is ambiguous, because every column of {} may be NULL; state "
          "--empty-rows skip or --empty-rows keep",
          file_.path, record.line_number, table_.name));
    }
    checker_.CheckRecord(record);
    other_labels_.clear();
    auto vector = vectors_.begin();
    for (const auto& [column, field] : layout_.column_fields) {
      const SqlType& type = table_.columns[column].type;
      const std::optional<std::string_view> text = GetText(record.fields[field], type);
      AppendText(*vector++, text);
      if (text && IsNumberType(type) && StartsWithLetter(*text)) AppendLabel(*text);
    }
    for (size_t field = 0; field < is_ignored_.size(); ++field) {
      if (is_ignored_[field]) AppendLabel(record.fields[field].text);
    }
    AppendText(*vector++,
               other_labels_.empty() ? std::nullopt : std::optional<std::string_view>(other_labels_));
    vector->values.push_back(static_cast<int64_t>(record.line_number));
    vector->validity.push_back(1);
    ++row_count_;
    if (vector->values.size() == kMaxRowGroupRows || byte_count_ > kMaxRowGroupBytes) WriteRowGroup();
  }

  // Returns the number of rows.
  uint64_t FinishFile() {
    checker_.CheckSurplusFields();
    checker_.CheckQuoting();
    WriteRowGroup();
    writer_.WriteFooter();
    return row_count_;
  }

  std::vector<std::string> ListWarnings() const { return checker_.ListWarnings(); }

 private:
  // Some exporters quote or pad the fields of an empty row. Such a row is data only if it can be valid.
  bool IsEmpty(const CsvField& field) const {
    if (skips_empty_rows_ && !can_be_blank_) return TrimSpaces(field.text).empty();
    return field.text.empty() && (!field.is_quoted || format_.quoted_empty == "null");
  }

  // std::nullopt for NULL.
  std::optional<std::string_view> GetText(const CsvField& field, const SqlType& type) const {
    const bool is_string =
        type.kind == TypeKind::kVarchar || (type.kind == TypeKind::kOther && type.name == "BLOB");
    if (field.text.empty()) {
      const bool is_value = field.is_quoted && format_.quoted_empty != "null" && is_string;
      return is_value ? std::optional(field.text) : std::nullopt;
    }
    const std::string_view text = is_string && !format_.trims_spaces ? field.text : TrimSpaces(field.text);
    const bool is_null_text = text == format_.null_text || field.text == format_.null_text;
    if (text.empty() || (is_null_text && (!field.is_quoted || IsQuotedNullText(type)))) return std::nullopt;
    return text;
  }

  // An exporter that quotes NULL also quotes its text, which is unambiguous if it is no value of `type`.
  bool IsQuotedNullText(const SqlType& type) const {
    const std::string text = ConvertToLowerCase(format_.null_text);
    const bool may_be_double = text.ends_with("nan") || text.ends_with("inf") || text.ends_with("infinity");
    constexpr auto kBooleanTexts =
        std::to_array<std::string_view>({"t", "true", "y", "yes", "f", "false", "n", "no"});
    const bool may_be_boolean = std::ranges::count(kBooleanTexts, text) > 0;
    return format_.quoted_empty == "null" && text.find_first_of("0123456789") == std::string::npos &&
           (IsIntegerOrDecimal(type) || IsTemporal(type) || type.name == "UUID" ||
            type.name.starts_with("TIME") || (type == kBooleanType && !may_be_boolean) ||
            ((type == kDoubleType || type.name == "FLOAT") && !may_be_double));
  }

  void AppendLabel(std::string_view text) {
    if (!text.empty() && text != format_.null_text) other_labels_.append(text).push_back('\n');
  }

  void AppendText(ColumnVector& vector, std::optional<std::string_view> text) {
    vector.AppendString(text);
    byte_count_ += sizeof(int64_t) + text.value_or("").size();
  }

  void StartRowGroup() {
    vectors_.assign(layout_.column_fields.size() + 1, ColumnVector(kVarcharType));
    vectors_.emplace_back(kBigintType);
    byte_count_ = 0;
  }

  void WriteRowGroup() {
    const std::vector<uint32_t> rows = ListRowIndexes(vectors_.back().values.size());
    for (const ColumnVector& vector : vectors_) writer_.AppendColumn(vector, rows);
    StartRowGroup();
  }

  const TableDefinition& table_;
  const SourceFile& file_;
  const CsvFormat& format_;
  const CsvLayout& layout_;
  CsvRecordChecker checker_;
  ParquetWriter writer_;
  std::vector<bool> is_ignored_;  // by field
  const bool skips_empty_rows_;
  const bool can_be_blank_;
  std::vector<ColumnVector> vectors_;  // parallel to ListRowColumns
  std::string other_labels_;
  size_t byte_count_ = 0;  // of `vectors_`
  uint64_t row_count_ = 0;
};

}  // namespace

CsvReader::CsvReader(TaskDatabase& database, const TableDefinition& table, const SourceFile& file)
    : database_(database), table_(table), file_(file), rows_path_(database.MakeTemporaryPath()) {
  WriteRows();
  const RowSet count =
      database.GetConnection().QueryRows("SELECT count(line_number) FROM " + FormatReaderCall());
  if (count.rows[0][0] != SqlValue(BigInt(row_count_)))
    throw EnvironmentError("the temporary copy of a CSV file lacks some of its rows");
}

void CsvReader::WriteRows() {
  std::optional<CsvParser> parser;
  SegmentChecksum checksum;
  std::optional<RowWriter> writer;
  uint64_t first_line_number = 1;
  std::string buffer;
  // Leaves the records that may continue beyond the buffer.
  const auto parse_buffer = [&](bool is_file_end) {
    ThrowIfStopped(database_.GetStopToken());
    const size_t kept_byte_count = is_file_end ? 0 : kMaxRecordBytes;
    std::string_view text = buffer;
    if (!parser && !file_.csv_format.has_no_header) {
      while (text.size() > kept_byte_count && SkipLineBreak(text)) ++first_line_number;
    }
    if (!parser && (is_file_end || text.size() >= kLayoutTextBytes)) {
      layout_ = FindCsvLayout(database_, table_, file_, text, first_line_number);
      parser.emplace(MakeCsvParser(file_, layout_.separator, layout_.first_data_line_number));
      writer.emplace(table_, file_, layout_, rows_path_, checksum);
    }
    if (parser && writer) {
      while (text.size() > kept_byte_count && text != kByteOrderMark)
        writer->WriteRecord(parser->ParseRecord(text));
      if (is_file_end) {
        row_count_ = writer->FinishFile();
        warnings_ = writer->ListWarnings();
        if (!layout_.title_warning.empty()) warnings_.insert(warnings_.begin(), layout_.title_warning);
      }
      ambiguous_backslash_line_ = parser->GetAmbiguousBackslashLine();
    }
    buffer.erase(0, buffer.size() - text.size());
  };
  ReadCsvText(file_, [&](std::string_view text) {
    if (buffer.append(text).size() >= kLayoutTextBytes) parse_buffer(false);
  });
  parse_buffer(true);
  database_.AddFileCheck(
      [path = rows_path_, value = checksum.GetValue()] { CheckSegmentFile(path, {.checksum = value}); });
}

std::string CsvReader::FormatReaderCall() const {
  return fmt::format("read_parquet({}, hive_partitioning = false)", QuoteInputPath(rows_path_));
}

std::string CsvReader::FormatTextRows() const {
  std::vector<std::string> items;
  std::vector<std::string> labels = {"other_labels"};
  for (size_t column = 0; column < table_.columns.size(); ++column) {
    const ColumnDefinition& definition = table_.columns[column];
    const std::string name = GetPositionalName(column);
    if (layout_.column_fields.contains(column)) {
      items.push_back(name);
      if (!IsNumberType(definition.type)) labels.push_back(name);
      continue;
    }
    const std::string value =
        FormatPartitionValue(file_.partition_values.at(ConvertToLowerCase(definition.name)));
    items.push_back(definition.type.kind == TypeKind::kVarchar
                        ? fmt::format("{} AS {}", value, name)
                        : fmt::format("nullif(trim({}), '') AS {}", value, name));
  }
  return fmt::format("(SELECT {}, nullif(concat_ws(chr(10), {}), '') AS labels FROM {}{})", JoinSql(items),
                     JoinSql(labels), FormatReaderCall(),
                     file_.has_total_row ? fmt::format(" LIMIT {}", row_count_ - 1) : "");
}

uint64_t CsvReader::FindLineNumber(uint64_t row_number) const {
  const RowSet line = database_.GetConnection().QueryRows(
      fmt::format("SELECT line_number FROM {} LIMIT 1 OFFSET {}", FormatReaderCall(), row_number - 1));
  return std::get<BigInt>(line.rows.at(0)[0]).get_ui();
}

}  // namespace tercet
