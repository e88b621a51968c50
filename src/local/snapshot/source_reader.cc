#include "local/snapshot/source_reader.h"

#include <fmt/format.h>

#include "common/ascii.h"
#include "common/error.h"
#include "local/snapshot/source_csv_conversion.h"
#include "local/snapshot/source_csv_reader.h"
#include "local/snapshot/source_parquet_reader.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

// DuckDB's message goes on to suggest options of read_csv, which `snapshot add` does not have.
std::string DescribeCsvError(const std::string& message) {
  if (message.find("invalid state") != std::string::npos) {
    return "it has a misplaced quote";
  }
  std::string cause = fmt::format("{:.2000}", message.substr(0, message.find("\nPossible")));
  if (cause.find("Invalid unicode") != std::string::npos || cause.find("BOM") != std::string::npos) {
    cause += "\nState --encoding windows-1252 or --encoding utf-16 if the file is not UTF-8";
  }
  return cause;
}

// DuckDB's message goes on to quote the SQL that read the file.
std::string DescribeParquetError(const std::string& message, const std::filesystem::path& path) {
  std::string cause = message.substr(0, message.find('\n'));
  if (ConvertToLowerCase(path.extension()) == ".parquet") return cause;
  return cause + "\nA CSV file's name must end in .csv, .tsv or .txt, optionally followed by .gz or .zst";
}

}  // namespace

bool IsCsvFile(const std::filesystem::path& path) {
  const std::string extension = ConvertToLowerCase(path.extension());
  if (extension == ".gz" || extension == ".zst") return IsCsvFile(path.stem());
  return extension == ".csv" || extension == ".tsv" || extension == ".txt";
}

std::string FormatSourceRows(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                             std::optional<RowRange> rows) {
  if (IsCsvFile(file.path)) return ConvertCsvRows(database, table, file);
  return ParquetSourceReader(database, table, file).FormatRows(rows);
}

std::string DescribeRow(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                        uint64_t row_number) {
  if (!IsCsvFile(file.path)) return fmt::format("row {}", row_number);
  return fmt::format("line {}", CsvReader(database, table, file).FindLineNumber(row_number));
}

void ReportReadErrors(const std::filesystem::path& path, const std::function<void()>& read_file) {
  try {
    read_file();
  } catch (const DuckDbError& error) {
    const DuckDbErrorKind kind = error.GetKind();
    if (kind == DuckDbErrorKind::kInterrupted || kind == DuckDbErrorKind::kOutOfMemory ||
        kind == DuckDbErrorKind::kLimitExceeded)
      throw;
    throw UserError(fmt::format("{}: the file is truncated, corrupt or not {}", path.string(),
                                IsCsvFile(path) ? "CSV: " + DescribeCsvError(error.what())
                                                : "Parquet: " + DescribeParquetError(error.what(), path)));
  }
}

}  // namespace tercet
