#include "local/snapshot/source_reader.h"

#include <algorithm>
#include <cctype>
#include <format>
#include <map>

#include "common/error.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxTitleLines = 10;

std::string ToLowerCase(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char character) { return std::tolower(character); });
  return text;
}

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

struct FileReader {
  std::string call;                            // SQL
  std::map<std::string, NamedColumn> columns;  // by lower-case name

  bool HasColumns(const TableDefinition& table) const {
    return std::ranges::all_of(table.columns, [&](const ColumnDefinition& column) {
      return columns.contains(ToLowerCase(column.name));
    });
  }
};

FileReader DescribeReader(TaskDatabase& database, const std::string& call) {
  FileReader reader{call};
  const std::string sql = std::format("SELECT column_name, column_type FROM (DESCRIBE FROM {})", call);
  for (const SqlRow& row : database.GetConnection().QueryRows(sql).rows) {
    const auto& name = std::get<std::string>(row[0]);
    reader.columns[ToLowerCase(name)] = {name, ParseType(std::get<std::string>(row[1]))};
  }
  return reader;
}

FileReader ChooseReader(TaskDatabase& database, const TableDefinition& table,
                        const std::filesystem::path& path) {
  const std::string arguments = QuoteInputPath(path) + ", hive_partitioning = false";
  if (!IsCsvFile(path)) return DescribeReader(database, std::format("read_parquet({})", arguments));
  // The sniffer finds the separator. It must not guess types or treat rows as comments.
  const std::string call_prefix = std::format(
      R"(read_csv({}, header = true, all_varchar = true, comment = '', quote = '"', escape = '"', allow_quoted_nulls = false)",
      arguments);
  FileReader reader = DescribeReader(database, call_prefix + ")");
  // It takes a title for the header if the title has as many separators.
  for (size_t skip = 1; skip <= kMaxTitleLines && !reader.HasColumns(table); ++skip) {
    try {
      FileReader candidate = DescribeReader(database, std::format("{}, skip = {})", call_prefix, skip));
      if (candidate.HasColumns(table)) reader = std::move(candidate);
    } catch (const DuckDbError& error) {
      if (error.GetKind() != DuckDbErrorKind::kData) throw;
    }
  }
  return reader;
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
  if (IsCsvFile(path)) {
    return column.type.kind == TypeKind::kVarchar ? name : std::format("nullif(trim({}), '')", name);
  }
  if (!IsLosslessConversion(found->second.type, column.type)) {
    throw UserError(
        std::format("{}: column {} has type {}, which does not convert to the schema's {} without loss",
                    path.string(), column.name, found->second.type.name, column.type.name));
  }
  return std::format("CAST({} AS {})", name, column.type.name);
}

// A CSV row of only separators is skipped, unless it may stand for a row of NULLs.
std::string FormatEmptyRowFilter(const TableDefinition& table) {
  if (std::ranges::all_of(table.columns, &ColumnDefinition::is_nullable)) return "TRUE";
  return std::format("coalesce({}) IS NOT NULL", JoinSql(GetPositionalNames(GetAllColumnIndexes(table))));
}

}  // namespace

bool IsCsvFile(const std::filesystem::path& path) {
  const std::string extension = ToLowerCase(path.extension());
  if (extension == ".gz" || extension == ".zst") return IsCsvFile(path.stem());
  return extension == ".csv" || extension == ".tsv" || extension == ".txt";
}

std::string FormatSourceRows(TaskDatabase& database, const TableDefinition& table,
                             const std::filesystem::path& path, std::optional<RowRange> rows) {
  const auto [reader_call, file_columns] = ChooseReader(database, table, path);
  std::vector<std::string> items;
  items.reserve(table.columns.size());
  for (size_t i = 0; i < table.columns.size(); ++i) {
    items.push_back(FormatColumn(table.columns[i], file_columns, path) + " AS " + GetPositionalName(i));
  }
  const std::string query = std::format("SELECT {} FROM {} AS file", JoinSql(items), reader_call);
  if (IsCsvFile(path)) return std::format("(FROM ({}) WHERE {})", query, FormatEmptyRowFilter(table));
  if (!rows) return "(" + query + ")";
  // The reader skips row groups by its virtual column, unless a column of the file has that name.
  if (file_columns.contains("file_row_number")) {
    return std::format("({} LIMIT {} OFFSET {})", query, rows->count, rows->first);
  }
  return std::format("({} WHERE file_row_number >= {} AND file_row_number < {})", query, rows->first,
                     rows->first + rows->count);
}

void ReportReadErrors(const std::filesystem::path& path, const std::function<void()>& read_file) {
  try {
    read_file();
  } catch (const DuckDbError& error) {
    const DuckDbErrorKind kind = error.GetKind();
    if (kind == DuckDbErrorKind::kInterrupted || kind == DuckDbErrorKind::kOutOfMemory) throw;
    throw UserError(std::format("{}: the file is truncated, corrupt or not {}: {}", path.string(),
                                IsCsvFile(path) ? "CSV" : "Parquet", error.what()));
  }
}

}  // namespace tercet
