#include "local/snapshot/source_reader.h"

#include <format>
#include <map>

#include "common/error.h"
#include "local/snapshot/source_csv_conversion.h"
#include "local/snapshot/source_csv_reader.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

bool IsExactNumber(const SqlType& type) {
  return type.kind == TypeKind::kInteger || type.kind == TypeKind::kDecimal;
}

bool IsLosslessConversion(const SqlType& source, const SqlType& target) {
  if (source.name == target.name || source.name == "\"NULL\"") return true;
  if (IsExactNumber(source) && IsExactNumber(target)) {
    if (source.scale > target.scale) return false;
    const BigInt factor = GetPowerOfTen(target.scale - source.scale);
    return GetTypeRange(target).Contains(GetTypeRange(source) * Range{factor, factor});
  }
  if (target.name == "DOUBLE") {
    return source.name == "FLOAT" ||
           (source.kind == TypeKind::kInteger && GetTypeRange(source).GetBitWidth() <= 32);
  }
  return target.name == "TIMESTAMP" &&
         (source.name == "DATE" || source.name == "TIMESTAMP_S" || source.name == "TIMESTAMP_MS");
}

// By lower-case name.
std::map<std::string, NamedColumn> ListColumns(TaskDatabase& database, const std::string& source) {
  std::map<std::string, NamedColumn> columns;
  const std::string sql = std::format("SELECT column_name, column_type FROM (DESCRIBE FROM {})", source);
  for (const SqlRow& row : database.GetConnection().QueryRows(sql).rows) {
    const auto& name = std::get<std::string>(row[0]);
    columns[ToLowerCase(name)] = {name, ParseType(std::get<std::string>(row[1]))};
  }
  return columns;
}

std::string FormatColumn(const ColumnDefinition& column,
                         const std::map<std::string, NamedColumn>& file_columns,
                         const std::filesystem::path& path) {
  const auto found = file_columns.find(ToLowerCase(column.name));
  if (found == file_columns.end()) {
    std::vector<std::string> names;
    names.reserve(file_columns.size());
    for (const auto& [key, file_column] : file_columns) names.push_back(file_column.name);
    throw UserError(std::format("{}: column {} is missing; the file has the columns {}", path.string(),
                                column.name, JoinSql(names)));
  }
  const std::string name = "file." + QuoteIdentifier(found->second.name);
  if (!IsLosslessConversion(found->second.type, column.type)) {
    throw UserError(
        std::format("{}: column {} has type {}, which does not convert to the schema's {} without loss",
                    path.string(), column.name, found->second.type.name, column.type.name));
  }
  return std::format("CAST({} AS {})", name, column.type.name);
}

// DuckDB's message goes on to suggest options of read_csv, which `snapshot add` does not have.
std::string DescribeCsvError(const std::string& message) {
  if (message.find("invalid state") != std::string::npos) {
    return "it mixes kinds of line ending, or has a misplaced quote";
  }
  std::string cause = message.substr(0, message.find("\nPossible"));
  if (cause.find("Invalid unicode") != std::string::npos || cause.find("BOM") != std::string::npos) {
    cause += "\nState --encoding latin-1 or --encoding utf-16 if the file is not UTF-8";
  }
  return cause;
}

// DuckDB's message goes on to quote the SQL that read the file.
std::string DescribeParquetError(const std::string& message, const std::filesystem::path& path) {
  std::string cause = message.substr(0, message.find('\n'));
  if (ToLowerCase(path.extension()) == ".parquet") return cause;
  return cause + "\nA CSV file's name must end in .csv, .tsv or .txt, optionally followed by .gz or .zst";
}

}  // namespace

bool IsCsvFile(const std::filesystem::path& path) {
  const std::string extension = ToLowerCase(path.extension());
  if (extension == ".gz" || extension == ".zst") return IsCsvFile(path.stem());
  return extension == ".csv" || extension == ".tsv" || extension == ".txt";
}

std::string FormatSourceRows(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                             std::optional<RowRange> rows) {
  if (IsCsvFile(file.path)) return ConvertCsvRows(database, table, file);
  const std::string reader_call =
      std::format("read_parquet({}, hive_partitioning = false)", QuoteInputPath(file.path));
  const std::map<std::string, NamedColumn> file_columns = ListColumns(database, reader_call);
  std::vector<std::string> items;
  items.reserve(table.columns.size());
  for (size_t i = 0; i < table.columns.size(); ++i) {
    items.push_back(FormatColumn(table.columns[i], file_columns, file.path) + " AS " + GetPositionalName(i));
  }
  const std::string query = std::format("SELECT {} FROM {} AS file", JoinSql(items), reader_call);
  if (!rows) return "(" + query + ")";
  // The reader skips row groups by its virtual column, unless a column of the file has that name.
  if (file_columns.contains("file_row_number")) {
    return std::format("({} LIMIT {} OFFSET {})", query, rows->count, rows->first);
  }
  return std::format("({} WHERE file_row_number >= {} AND file_row_number < {})", query, rows->first,
                     rows->first + rows->count);
}

std::string DescribeRow(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                        uint64_t row_number) {
  if (!IsCsvFile(file.path)) return std::format("row {}", row_number);
  return std::format("line {}", CsvReader(database, table, file).FindLineNumber(row_number));
}

void ReportReadErrors(const std::filesystem::path& path, const std::function<void()>& read_file) {
  try {
    read_file();
  } catch (const DuckDbError& error) {
    const DuckDbErrorKind kind = error.GetKind();
    if (kind == DuckDbErrorKind::kInterrupted || kind == DuckDbErrorKind::kOutOfMemory) throw;
    throw UserError(std::format("{}: the file is truncated, corrupt or not {}", path.string(),
                                IsCsvFile(path) ? "CSV: " + DescribeCsvError(error.what())
                                                : "Parquet: " + DescribeParquetError(error.what(), path)));
  }
}

}  // namespace tercet
