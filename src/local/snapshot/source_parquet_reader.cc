#include "local/snapshot/source_parquet_reader.h"

#include <fmt/format.h>

#include <map>

#include "common/ascii.h"
#include "common/error.h"
#include "local/snapshot/source_csv_spelling.h"
#include "local/snapshot/source_parquet_int96.h"
#include "local/snapshot/source_paths.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

bool IsNumeric(const SqlType& type) {
  return IsNumberType(type) || type.name == "FLOAT" || type == kBooleanType;
}

bool IsDateOrAnyTimestamp(const SqlType& type) {
  return type.name == "DATE" || (type.name.starts_with("TIMESTAMP") && !type.name.ends_with(']'));
}

bool IsAlwaysLossless(const SqlType& source, const SqlType& target) {
  if (source.name == target.name) return true;
  if (IsIntegerOrDecimal(source) && IsIntegerOrDecimal(target)) {
    if (source.scale > target.scale) return false;
    const BigInt factor = GetPowerOfTen(target.scale - source.scale);
    return GetTypeRange(target).Contains(GetTypeRange(source) * Range{factor, factor});
  }
  return target == kVarcharType && (source.name == "UUID" || source.name == "JSON");
}

struct Conversion {
  std::string result;
  std::string exactness = "TRUE";  // for a non-NULL value
};

Conversion ConvertValue(const std::string& value, const SqlType& source, const SqlType& target) {
  if (IsAlwaysLossless(source, target)) return {fmt::format("CAST({} AS {})", value, target.name)};
  if (source.name == "TIMESTAMP WITH TIME ZONE" && IsDateOrAnyTimestamp(target)) {
    // A cast would use the time zone of this machine instead of UTC.
    return ConvertValue(fmt::format("if(isinf({0}), {0}::TIMESTAMP, make_timestamp(epoch_us({0})))", value),
                        ParseType("TIMESTAMP"), target);
  }
  if (source.name == "BLOB" && target == kVarcharType)
    return {fmt::format("decode({})", value), fmt::format("try(decode({})) IS NOT NULL", value)};
  const std::string result = fmt::format("TRY_CAST({} AS {})", value, target.name);
  if (source == kVarcharType) return {result, FormatPlainCheck(value, target, {}, ",")};
  if (!(IsNumeric(source) && IsNumeric(target)) &&
      !(IsDateOrAnyTimestamp(source) && IsDateOrAnyTimestamp(target)))
    return {"NULL::" + target.name, "FALSE"};
  std::string exactness = fmt::format("TRY_CAST({} AS {}) = {}", result, source.name, value);
  if ((source.name == "FLOAT" || source == kDoubleType) && IsIntegerOrDecimal(target)) {
    // Beyond these digits, the exporter may have rounded the value already.
    exactness += fmt::format(" AND abs({}) < 1e{}", value, (source == kDoubleType ? 15 : 6) - target.scale);
  }
  return {result, exactness};
}

std::string FormatReaderCall(const std::filesystem::path& path) {
  return fmt::format("read_parquet({}, hive_partitioning = false)", QuoteInputPath(path));
}

}  // namespace

ParquetSourceReader::ParquetSourceReader(TaskDatabase& database, const TableDefinition& table,
                                         const SourceFile& file)
    : database_(database), table_(table), file_(file) {
  std::map<std::string, SourceColumn> available_columns;  // by lower-case name
  for (const auto& [name, value] : file.partition_values)
    available_columns[name] = {FormatPartitionValue(value), kVarcharType};
  std::vector<std::string> names;
  const std::string sql =
      fmt::format("SELECT column_name, column_type FROM (DESCRIBE FROM {})", FormatReaderCall(file.path));
  for (const SqlRow& row : database.GetConnection().QueryRows(sql).rows) {
    const std::string& name = names.emplace_back(std::get<std::string>(row[0]));
    available_columns[ConvertToLowerCase(name)] = {"file." + QuoteIdentifier(name),
                                                   ParseType(std::get<std::string>(row[1]))};
  }
  has_row_number_column_ = available_columns.contains(std::string(kRowNumberColumn));
  for (const ColumnDefinition& column : table.columns) {
    const auto found = available_columns.find(ConvertToLowerCase(column.name));
    if (found == available_columns.end()) {
      throw UserError(fmt::format("{}: column {} is missing; the file has the columns {:.1000}", file.path,
                                  column.name, JoinSql(names)));
    }
    columns_.push_back(found->second);
  }
}

void ParquetSourceReader::CheckConversions() const {
  CheckDecimalPrecisions();
  CheckInt96Columns();
  for (size_t index = 0; index < columns_.size(); ++index) {
    const auto& [value, type] = columns_[index];
    const ColumnDefinition& column = table_.columns[index];
    const std::string exactness = ConvertValue(value, type, column.type).exactness;
    if (exactness == "TRUE") continue;
    const RowSet inexact = database_.GetConnection().QueryRows(
        fmt::format("SELECT position, left(value::VARCHAR, 100) FROM (SELECT row_number() OVER () AS "
                    "position, {} AS value, {} AS is_exact "
                    "FROM {} AS file) WHERE value IS NOT NULL AND is_exact IS NOT TRUE LIMIT 1",
                    value, exactness, FormatReaderCall(file_.path)));
    if (inexact.rows.empty()) continue;
    throw UserError(
        fmt::format("{}: column {} has type {}, and the value {} in row {} does not convert to the schema's "
                    "{} without loss",
                    file_.path, column.name, type.name, std::get<std::string>(inexact.rows[0][1]),
                    std::get<BigInt>(inexact.rows[0][0]).get_ui(), column.type.name));
  }
}

// DuckDB reads a wider DECIMAL as a DOUBLE, which version 1.5.1 multiplies by a power of 256 for most widths.
void ParquetSourceReader::CheckDecimalPrecisions() const {
  if (std::ranges::count(columns_, kDoubleType, &SourceColumn::type) == 0) return;
  const std::string sql = fmt::format(
      "SELECT name, precision FROM parquet_schema({}) WHERE precision > 38 AND type LIKE '%BYTE_ARRAY'",
      QuoteInputPath(file_.path));
  for (const SqlRow& row : database_.GetConnection().QueryRows(sql).rows) {
    const auto& name = std::get<std::string>(row[0]);
    if (std::ranges::count(columns_, "file." + QuoteIdentifier(name), &SourceColumn::sql) == 0) continue;
    throw UserError(fmt::format(
        "{}: column {} is a DECIMAL of {} digits, which cannot be read exactly; export it with at most 38",
        file_.path, name, std::get<BigInt>(row[1]).get_ui()));
  }
}

// DuckDB reads an INT96 as TIMESTAMP, and drops its nanoseconds.
void ParquetSourceReader::CheckInt96Columns() const {
  if (std::ranges::count(columns_, ParseType("TIMESTAMP"), &SourceColumn::type) == 0) return;
  std::filesystem::path copy_path;
  const std::string sql =
      fmt::format("SELECT name FROM parquet_schema({}) WHERE type = 'INT96'", QuoteInputPath(file_.path));
  for (const SqlRow& row : database_.GetConnection().QueryRows(sql).rows) {
    const auto& name = std::get<std::string>(row[0]);
    const auto column = std::ranges::find(columns_, "file." + QuoteIdentifier(name), &SourceColumn::sql);
    if (column == columns_.end() || column->type.kind != TypeKind::kTimestamp) continue;
    if (copy_path.empty()) CopyWithInt96AsBlob(file_.path, copy_path = database_.MakeTemporaryPath());
    ResultStream stream = database_.GetConnection().StreamQuery(
        fmt::format("SELECT hex({}) FROM {} AS file", column->sql, FormatReaderCall(copy_path)));
    uint64_t row_number = 0;
    while (const std::optional<ResultBatch> batch = stream.ReadBatch()) {
      const ResultColumn& values = batch->GetColumn(0);
      for (size_t index = 0; index < batch->GetRowCount(); ++index) {
        ++row_number;
        if (values.IsNull(index) || IsWholeMicrosecond(values.GetString(index))) continue;
        throw UserError(
            fmt::format("{}: column {} has type INT96, and the value in row {} has nanoseconds, which would "
                        "be lost; export it in microseconds",
                        file_.path, name, row_number));
      }
    }
  }
}

std::string ParquetSourceReader::FormatRows(std::optional<RowRange> rows) const {
  std::vector<std::string> items;
  items.reserve(columns_.size());
  for (size_t index = 0; index < columns_.size(); ++index) {
    items.push_back(
        ConvertValue(columns_[index].sql, columns_[index].type, table_.columns[index].type).result + " AS " +
        GetPositionalName(index));
  }
  const std::string query =
      fmt::format("SELECT {} FROM {} AS file", JoinSql(items), FormatReaderCall(file_.path));
  if (!rows || rows->count == file_.row_count) return "(" + query + ")";
  // The reader skips row groups by its virtual column, unless a column of the file has that name.
  if (has_row_number_column_) return fmt::format("({} LIMIT {} OFFSET {})", query, rows->count, rows->first);
  return fmt::format("({0} WHERE {1} >= {2} AND {1} < {3})", query, kRowNumberColumn, rows->first,
                     rows->first + rows->count);
}

}  // namespace tercet
