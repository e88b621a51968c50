#include "local/ingest/csv/csv_reader.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <bit>
#include <regex>

#include "common/error.h"
#include "local/columnar/parquet_writer.h"
#include "local/ingest/csv/csv_profile.h"
#include "local/ingest/csv/csv_text.h"
#include "local/ingest/text_casts.h"
#include "local/snapshot/segment_store.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxRowGroupRows = 30'720;
constexpr size_t kMaxRowGroupBytes = 16 << 20;
constexpr size_t kBufferBytes = 4 * kMaxRecordBytes;

[[noreturn]] void FailChangedFile() {
  throw CsvError(0, "the file changed while it was read; add it once it is complete");
}

void ReadRecords(const SourceFile& file, const CsvColumns& columns, RowRange rows,
                 const std::function<void(const CsvRecord&)>& consume_record) {
  if (rows.count == 0) return;
  const CsvPosition& start = *std::prev(
      std::ranges::upper_bound(file.csv_layout.positions, rows.first, {}, &CsvPosition::row_index));
  CsvParser parser(file.csv_layout.dialect, start.line_number);
  uint64_t row_index = start.row_index;
  const uint64_t end_index = rows.first + rows.count;
  ReadCsvText(file, start.byte_offset, kBufferBytes, [&](std::string_view& text, bool is_file_end) {
    while (row_index < end_index && text.size() > (is_file_end ? 0 : kMaxRecordBytes + 1)) {
      const CsvRecord& record = parser.ParseRecord(text);
      if (columns.IsRow(record) && row_index++ >= rows.first) consume_record(record);
    }
    return row_index < end_index || end_index == file.row_count;  // a checksum may follow
  });
  if (row_index < end_index) FailChangedFile();
}

// Without a match of the format, DuckDB's cast decides.
std::string ConvertTimeOfDay(std::string_view text, const std::string& time_format) {
  const std::optional<int64_t> time =
      time_format.empty() ? ParseTimestamp(fmt::format("T{}", text), "") : ParseTimestamp(text, time_format);
  return time ? fmt::format("{:%T}", std::chrono::microseconds(*time)) : std::string(text);
}

// Whether a member of the list, STRUCT or MAP `text` may have another meaning under `format`.
bool MayHaveDeclaredMember(const SqlType& type, std::string_view text, const CsvFormat& format) {
  static const std::regex kNumberType("INT|DECIMAL|FLOAT|DOUBLE");
  static const std::regex kThousands(R"(\d\.\d\d\d(\D|$))");
  static const std::regex kDayAfterYear("%Y.?%-?d.*");
  if (!type.name.ends_with(']') && !type.name.ends_with(')')) return false;
  const auto has_day_after_year = [&](std::string_view name, const std::string& date_format) {
    return type.name.find(name) != std::string::npos && std::regex_match(date_format, kDayAfterYear);
  };
  return (format.decimal_separator == "," && std::regex_search(type.name, kNumberType) &&
          std::regex_search(text.begin(), text.end(), kThousands)) ||
         has_day_after_year("DATE", format.date_format) ||
         has_day_after_year("TIMESTAMP",
                            format.timestamp_format.empty() ? format.date_format : format.timestamp_format);
}

// The text for DuckDB's cast to a type without spellings, or std::nullopt if that cast would disregard
// `format`.
std::optional<std::string> ConvertOtherText(const SqlType& type, std::string_view text,
                                            const CsvFormat& format) {
  if (type.name == "TIME" || (type.name.starts_with("TIME") && !type.name.starts_with("TIMESTAMP") &&
                              !type.name.ends_with(']') && !format.time_format.empty()))
    return ConvertTimeOfDay(text, format.time_format);
  if (MayHaveDeclaredMember(type, text, format)) return std::nullopt;
  const std::string& date_format =
      format.timestamp_format.empty() ? format.date_format : format.timestamp_format;
  if (!type.name.starts_with("TIMESTAMP") || type.name.ends_with(']') || date_format.empty())
    return std::string(text);
  if (const std::optional<int64_t> time = ParseTimestamp(text, date_format)) {
    return fmt::format("{:%F %T}{}",
                       std::chrono::sys_time<std::chrono::microseconds>(std::chrono::microseconds(*time)),
                       type.name.ends_with("ZONE") ? "Z" : "");
  }
  // As in ValueParser::ParseValue, ISO 8601 is accepted too unless the format may order its fields otherwise.
  const bool accepts_iso = !date_format.starts_with("%Y") || date_format.find('m') < date_format.find('d');
  return accepts_iso ? std::optional(std::string(text)) : std::nullopt;
}

void AppendValue(const CsvColumns& columns, size_t index, const CsvRecord& record, ColumnVector& vector) {
  const CsvColumn& column = columns.GetColumns()[index];
  const std::optional<std::string_view> text = columns.GetText(record.fields, column);
  if (!text || column.is_string) return vector.AppendString(text);
  const SqlType& type = column.definition.type;
  if (column.parser.GetSpellingCount() == 0) {
    const std::optional<std::string> converted =
        column.field ? ConvertOtherText(type, *text, columns.GetFormat()) : ConvertOtherText(type, *text, {});
    if (!converted) {
      throw CsvError(
          record.line_number,
          fmt::format(", column {}: a {} is read in DuckDB's spelling, but the value {:.100} may have the "
                      "declared one; export it in DuckDB's, and omit that option",
                      column.definition.name, type.name, *text));
    }
    return vector.AppendString(*converted);
  }
  const ParsedValue parsed = column.parser.ParseValue(*text, columns.GetLayout().spellings[index]);
  if (parsed.fit != ParsedValue::Fit::kExact) FailChangedFile();
  if (type.name == "FLOAT")
    return vector.AppendString(fmt::to_string(std::bit_cast<double>(static_cast<int64_t>(parsed.value))));
  if (vector.type.kind == TypeKind::kVarchar)
    return vector.AppendString(FormatExactNumber(parsed.value, type));
  vector.values.push_back(static_cast<int64_t>(parsed.value));
  vector.validity.push_back(1);
}

// Returns a FROM item in which a type that ColumnVector stores as strings is VARCHAR.
std::string WriteTemporaryFile(TaskDatabase& database, const SourceFile& file, const CsvColumns& columns,
                               RowRange rows) {
  std::vector<NamedColumn> named_columns;
  std::vector<ColumnVector> vectors;
  for (const CsvColumn& column : columns.GetColumns()) {
    const SqlType& type = column.definition.type;
    named_columns.push_back(
        {GetPositionalName(vectors.size()), ColumnVector(type).HasStrings() ? kVarcharType : type});
    vectors.emplace_back(named_columns.back().type);
  }
  const std::filesystem::path path = database.MakeTemporaryPath();
  SegmentChecksum checksum;
  // The copy of a whole compressed file must not be much larger than that file.
  ParquetWriter writer(path, named_columns, /*compresses_strings=*/!IsSeekable(file),
                       [&](std::string_view bytes) { checksum.AddBytes(bytes); });
  size_t byte_count = 0;
  const auto write_row_group = [&] {
    ThrowIfStopped(database.GetStopToken());
    const std::vector<uint32_t> indexes = ListRowIndexes(vectors[0].values.size());
    for (ColumnVector& vector : vectors) {
      writer.AppendColumn(vector, indexes);
      vector.ClearRows();
      vector.strings = {};
    }
    byte_count = 0;
  };
  ReadRecords(file, columns, rows, [&](const CsvRecord& record) {
    for (size_t index = 0; index < vectors.size(); ++index)
      AppendValue(columns, index, record, vectors[index]);
    byte_count += record.text.size();
    if (vectors[0].values.size() == kMaxRowGroupRows || byte_count > kMaxRowGroupBytes) write_row_group();
  });
  write_row_group();
  writer.WriteFooter();
  database.AddFileCheck([path, value = checksum.GetValue()] { CheckSegmentFile(path, {.checksum = value}); });
  return fmt::format("read_parquet({}, hive_partitioning = false)", QuoteInputPath(path));
}

}  // namespace

std::string FormatCsvRows(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                          RowRange rows) {
  const CsvColumns columns(table, file.csv_format, file.csv_layout);
  std::vector<std::string> items;
  const std::string source = WriteTemporaryFile(database, file, columns, rows);
  for (const CsvColumn& column : columns.GetColumns()) {
    const std::string name = GetPositionalName(items.size());
    const SqlType& type = column.definition.type;
    items.push_back(fmt::format("CAST({0} AS {1}) AS {0}", name, type.name));
    if (type.kind != TypeKind::kOther) continue;
    const RowSet invalid = database.GetConnection().QueryRows(fmt::format(
        "SELECT position, left({0}, 100) FROM (SELECT {0}, row_number() OVER () AS position FROM {1}) "
        "WHERE {0} IS NOT NULL AND ({2}) IS NOT TRUE LIMIT 1",
        name, source, FormatExactnessCheck(name, type)));
    for (const SqlRow& row : invalid.rows) {
      FailInvalidValue(column, {FindLineNumber(table, file, rows.first + std::get<BigInt>(row[0]).get_ui()),
                                std::get<std::string>(row[1])});
    }
  }
  return fmt::format("(SELECT {} FROM {})", JoinSql(items), source);
}

uint64_t FindLineNumber(const TableDefinition& table, const SourceFile& file, uint64_t row_number) {
  uint64_t line_number = 0;
  ReadRecords(file, CsvColumns(table, file.csv_format, file.csv_layout), {row_number - 1, 1},
              [&](const CsvRecord& record) { line_number = record.line_number; });
  return line_number;
}

}  // namespace tercet
